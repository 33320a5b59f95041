//! A change to several rings reaches them all, wherever its command is killed.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use keel_admin::{Operator, Remote};
use keel_client::{Certified, Class, Error, Pick, Profile, Recency, User};
use keel_proof::catalog::{self, Project, Record};
use keel_proof::group::{Group, Membership};
use keel_proof::removal::History;
use keel_proof::{Hash, Key, Ledger, Outcome, Right, SecretKey, Setting, Versioning};
use keel_proof::{KeyRange, Op, ProjectId, RingId, Verifier};
use rustix::process::Signal;

use crate::harness::{Cluster, PATIENCE, eventually, succeeds};
use crate::projects::Shell;
use crate::site_by_site::{ADMINISTRATORS, Installation};

/// Two members of the project's second ring, which have no seat in the catalog or in the first ring.
const ONLY_IN_THE_SECOND_RING: [&str; 2] = ["b-2", "c-2"];

#[derive(Clone, Copy, Debug)]
enum Command {
    Share,
    Unshare,
    SetRetention,
    SetQuota,
    SetVersioning,
    SetOwner,
    SetCap,
    SetMember,
    Revoke,
}

use Command::*;

const COMMANDS: [Command; 9] =
    [Share, Unshare, SetRetention, SetQuota, SetVersioning, SetOwner, SetCap, SetMember, Revoke];

/// More than any command has.
const STEPS: u64 = 200;

/// A project in two rings, which is shared with a group and with many users.
struct Scene {
    cluster: Installation,
    /// The project's owner, who also manages the group.
    owner: User,
    administrators: Vec<SecretKey>,
    project: Project,
}

/// Runs a command until this many of its reads, requests and pauses have ended, and drops it there.
async fn killed_after<T>(steps: u64, command: impl Future<Output = T>) -> Option<T> {
    let (mut command, mut left) = (pin!(command), 0..steps);
    poll_fn(|context| match left.next() {
        Some(_) => command.as_mut().poll(context).map(Some),
        None => Poll::Ready(None),
    })
    .await
}

pub async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The user whom this command concerns when it is killed at this step.
fn subject(command: Command, step: u64) -> SecretKey {
    SecretKey::from_seed(Hash::of("subject", &(command as u8, step)).0)
}

impl Scene {
    async fn new() -> Self {
        let mut cluster = Installation::running();
        succeeds(&mut cluster.order(&["invite", "una"]));
        succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
        succeeds(&mut cluster.order(&["invite", "ada"]));
        succeeds(&mut cluster.keel("ada", &["login", "ada.invite"]));
        succeeds(&mut cluster.order(&["group", "lab", "--manager", "una"]));
        succeeds(&mut cluster.keel("una", &["project", "create", "reef"]));
        succeeds(&mut cluster.keel("una", &["share", "reef", "@lab"]));
        let profile = |cluster: &Installation, person| Profile::open(cluster.path(person)).unwrap();
        let owner = profile(&cluster, "una").connect().unwrap();
        let project = owner.client().project("reef").await.unwrap();
        let readers = (1..STEPS).flat_map(|step| [Unshare, Revoke].map(|command| subject(command, step)));
        let readers = readers.map(|reader| (reader.public(), Some(Right::Read))).collect();
        owner.share(project.id, readers).await.unwrap().saved().unwrap();
        succeeds(&mut cluster.order(&["split", "--at", "reef/m"]));

        ONLY_IN_THE_SECOND_RING.iter().for_each(|name| cluster.prepare(name, &[]));
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        ONLY_IN_THE_SECOND_RING.iter().for_each(|name| cluster.install(name));
        cluster.await_all_well();
        owner.client().refresh_layout().await.unwrap();
        let administrators = ["ann", "bo"].map(|person| profile(&cluster, person).key().clone()).into();
        let ledgers = owner.ledgers(project.id, Recency::Fresh).await.unwrap();
        let (operator, directory) = (Operator::remote(owner.clone()), owner.client().directory());
        let leavers = directory.servers.values().filter(|server| ["b-1", "c-1"].contains(&&*server.name));
        let leavers = Vec::from_iter(leavers.map(|server| server.id));
        let mut moves = operator.plan_replacement(&operator.survey().await, &leavers).unwrap();
        moves.retain(|planned| planned.member_change.ring == ledgers[1].certificate.header.ring);
        operator.carry_out(&administrators, &moves, |_| ()).await.unwrap();
        Self { cluster, owner, administrators, project }
    }

    fn member_of_the_group(&self) -> User {
        self.owner.client().user(Profile::open(self.cluster.path("ada")).unwrap().key().clone())
    }

    /// Makes the calls that the command makes. Returns whether it says that it is done.
    async fn run(&self, operator: &Operator<Remote>, command: Command, step: u64) -> bool {
        let (owner, id, key) = (operator.user(), self.project.id, subject(command, step).public());
        let (project, signers) = (self.project.clone(), &self.administrators);
        let is_saved = |outcome: Result<Certified<Outcome>, Error>| outcome.and_then(|it| it.saved()).is_ok();
        match command {
            Share => is_saved(owner.share(id, vec![(key, Some(Right::Write))]).await),
            Unshare => is_saved(owner.share(id, vec![(key, None)]).await),
            SetRetention => is_saved(owner.configure(id, vec![Setting::KeepVersions(Some(step))]).await),
            SetQuota => is_saved(owner.configure(id, vec![Setting::Quota(Some(step * 1000))]).await),
            SetVersioning => {
                let versioning = [Versioning::Enabled, Versioning::Suspended][step as usize % 2];
                owner.configure_once(id, Setting::Versioning(versioning), None).await.is_ok()
            }
            SetOwner => operator.set_owner(signers, project, key).await.is_ok(),
            SetCap => operator.set_cap(signers, project, Some(step * 2000)).await.is_ok(),
            SetMember => {
                let (group, user) = (Group::key_of("lab"), self.member_of_the_group().key());
                let missed = owner.set_member(Membership { group, user, is_member: step % 2 == 1 }).await;
                missed.is_ok_and(|missed| missed.is_empty())
            }
            Revoke => {
                let record = Record::User(catalog::User { key, name: String::new(), revoked: true });
                operator.publish(signers, vec![record]).await.is_ok()
                    && owner.spread_revocation(&key).await.is_ok_and(|missed| missed.is_empty())
            }
        }
    }

    /// Whether both rings have the same rights and limits, and shut out just those whom the catalog does.
    async fn rings_agree(&self) -> Result<bool, Error> {
        let (owner, id) = (&self.owner, self.project.id);
        let (members, ledgers) =
            (owner.members(id, Recency::Fresh).await?, owner.ledgers(id, Recency::Fresh).await?);
        let limits = |ledger: &Ledger| (ledger.settings, ledger.cap.bytes);
        let shares = ledgers.iter().filter_map(|ledger| ledger.allowance()).sum::<u64>();
        let mut agree = members[0] == members[1]
            && limits(&ledgers[0]) == limits(&ledgers[1])
            && shares == ledgers[0].limit().unwrap_or(0);

        let is_in_the_group = owner.memberships(None, Recency::Fresh).await?.iter().any(|it| it.is_member);
        let users = owner.client().users(Recency::Fresh).await?;
        let revoked = (1..STEPS).map(|step| subject(Revoke, step));
        let revoked = revoked.filter(|key| users.iter().any(|user| user.key == key.public()));
        let readers = revoked.map(|key| (owner.client().user(key), false));
        for (reader, may_read) in readers.chain([(self.member_of_the_group(), is_in_the_group)]) {
            for path in ["a", "z"] {
                agree &= match reader.stat(&Key::new(id, path), Pick::Latest, Recency::Fresh).await {
                    Err(Error::Denied) => !may_read,
                    read => read.map(|_| may_read)?,
                };
            }
        }
        Ok(agree)
    }

    async fn await_agreement(&self, when: &str) {
        until(&format!("the rings agree, {when}"), async || self.rings_agree().await.unwrap_or(false)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rings_come_to_agree_wherever_a_command_is_killed() {
    let scene = Scene::new().await;
    let (operator, mut commands) = (Operator::remote(scene.owner.clone()), COMMANDS.to_vec());
    for step in 1..STEPS {
        for command in std::mem::take(&mut commands) {
            if killed_after(step, scene.run(&operator, command, step)).await != Some(true) {
                commands.push(command);
            }
        }
        scene.await_agreement(&format!("after step {step}")).await;
        if commands.is_empty() {
            return scene.cluster.await_all_well();
        }
    }
    panic!("these never ran to their end: {commands:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ring_that_was_down_gets_every_change_and_until_then_nobody_says_that_it_has() {
    let mut scene = Scene::new().await;
    ONLY_IN_THE_SECOND_RING.iter().for_each(|name| _ = scene.cluster.stop(name, Signal::KILL));
    let operator = Operator::remote(scene.owner.with_patience(Duration::from_secs(2)));
    // `set_owner` first imports the project into each ring, so it decides nothing here. Nor does a new quota.
    for command in COMMANDS {
        for step in 1..STEPS {
            if let Some(is_done) = killed_after(step, scene.run(&operator, command, step)).await {
                assert!(!is_done, "{command:?} says that it is done");
                break;
            }
        }
    }
    let status = scene.cluster.keel("ann", &["status", "--json"]).output().unwrap().stdout;
    let status = String::from_utf8(status).unwrap();
    assert!(
        status.contains("yet to apply a revocation") && status.contains("yet to apply a change"),
        "{status}"
    );
    let members = scene.owner.members(scene.project.id, Recency::NEVER_BACKWARD).await.unwrap();
    assert_ne!(members[0], members[1]);
    let access = scene.owner.access(scene.project.id, Recency::NEVER_BACKWARD).await.unwrap();
    let shown_for = |key| access.iter().find(|it| it.who.key == key).map(|it| (it.right, it.in_step));
    for (key, right) in members[1].iter().filter(|(key, _)| !members[0].contains_key(key)) {
        assert_eq!(shown_for(*key), Some((Some(*right), false)), "a right that only the later ring has");
    }
    assert_eq!(shown_for(scene.owner.key()), Some((Some(Right::Own), true)));
    let listed =
        succeeds(&mut scene.cluster.keel("una", &["project", "members", "reef", "--max-stale", "1h"]));
    let shown = succeeds(&mut scene.cluster.keel("una", &["project", "show", "reef", "--max-stale", "1h"]));
    assert!(listed.contains("in some rings only") && shown.contains("older settings"), "{listed}{shown}");

    // The requests that the other two members still hold must not do the job.
    for name in ["a-1", "d-1"] {
        scene.cluster.stop(name, Signal::KILL);
        scene.cluster.start(name);
    }
    ONLY_IN_THE_SECOND_RING.iter().for_each(|name| scene.cluster.start(name));
    scene.await_agreement("once the second is back").await;
    scene.cluster.await_all_well();
}

impl Scene {
    /// What `keel admin rotate` does before it tells the catalog of the rings' new epochs. The same administrators stay.
    async fn rotate(&self) -> Result<(), keel_admin::Error> {
        self.owner.client().refresh_layout().await?;
        let operator = Operator::remote(self.owner.with_patience(Duration::from_secs(2)));
        let record = Record::Administrators(self.owner.client().directory().administrators.clone());
        operator.publish(&self.administrators, vec![record]).await?;
        operator.spread_appointment().await.map(drop)
    }

    /// Whether these many rings, the catalog among them, are known to all to obey the latest administrators.
    async fn have_appointed(&self, rings: usize) -> bool {
        let client = self.owner.client();
        let is_read = client.refresh_layout().await.is_ok();
        let (directory, epoch_changes) = (client.directory(), client.catalog_epoch_changes());
        let catalog = directory.trace(&Verifier::default(), RingId::CATALOG, &epoch_changes).unwrap();
        let committees = directory.committees(catalog.committee());
        let appointed = committees.values().filter(|it| it.appointment == directory.appointment());
        is_read && appointed.count() >= rings
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_ring_takes_new_administrators_wherever_their_command_is_killed_and_even_if_it_was_down() {
    let mut scene = Scene::new().await;
    let directory = scene.owner.client().directory();
    let rings = directory.committees(&directory.rings[&RingId::CATALOG]).len();
    for step in 1..STEPS {
        let has_ended = killed_after(step, scene.rotate()).await.is_some_and(|result| result.is_ok());
        until(&format!("every ring has them, after step {step}"), async || scene.have_appointed(rings).await)
            .await;
        if has_ended {
            break;
        }
    }
    ONLY_IN_THE_SECOND_RING.iter().for_each(|name| _ = scene.cluster.stop(name, Signal::KILL));
    scene.owner.client().refresh_layout().await.unwrap();
    let record = Record::Administrators(directory.administrators.clone());
    Operator::remote(scene.owner.clone()).publish(&scene.administrators, vec![record]).await.unwrap();
    until("the other rings have them", async || scene.have_appointed(rings - 1).await).await;
    ONLY_IN_THE_SECOND_RING.iter().for_each(|name| scene.cluster.start(name));
    until("the ring that was down has them", async || scene.have_appointed(rings).await).await;
    scene.cluster.await_all_well();
}

/// Publishes the present administrators as new ones, and tells no ring. The client is a new one, so no other hears of it.
async fn publish_rotation(cluster: &Cluster) -> Operator<Remote> {
    let (profile, user) = (cluster.profile(), cluster.profile().connect().unwrap());
    user.client().refresh_layout().await.unwrap();
    let record = Record::Administrators(user.client().directory().administrators.clone());
    Operator::remote(user.clone()).publish(&vec![profile.key().clone()], vec![record]).await.unwrap();
    Operator::remote(user)
}

/// Ends the catalog's epoch, and tells the project's ring so.
async fn end_catalogs_epoch(cluster: &Cluster, project: &Project) {
    let operator = publish_rotation(cluster).await;
    for project in [ProjectId::CATALOG, project.id] {
        operator.user().appoint(&KeyRange::of(project)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_a_group_reaches_a_ring_wherever_it_meets_a_change_of_administrators() {
    let cluster = Cluster::start();
    let (shell, manager) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    shell.run(&format!("admin group lab --manager {} --yes", manager.key()));
    let project = manager.client().project("demo").await.unwrap();
    let (range, mut is_member) = (KeyRange::of(project.id), false);
    // The ring's members may import a change before the command does, so each step gets several tries.
    for _ in 0..4 {
        for step in 1..STEPS {
            is_member = !is_member;
            let membership = Membership { group: Group::key_of("lab"), user: manager.key(), is_member };
            manager.decide(ProjectId::CATALOG, Op::SetMember(membership)).await.unwrap().saved().unwrap();
            let mut command = pin!(manager.import_all_news(&range));
            if let Some(imported) = killed_after(step, &mut command).await {
                imported.unwrap();
                break;
            }
            end_catalogs_epoch(&cluster, &project).await;
            command.await.unwrap_or_else(|error| panic!("after step {step}: {error}"));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_is_proved_again_if_the_catalogs_epoch_ends_before_it_is_imported() {
    let cluster = Cluster::start();
    let user = cluster.profile().connect().unwrap();
    let project = user.client().project("demo").await.unwrap();
    let fact = user.prove(catalog::project_key("demo"), Recency::Fresh).await.unwrap();
    end_catalogs_epoch(&cluster, &project).await;
    user.import(fact, &KeyRange::of(project.id)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_for_a_project_applies_though_its_ring_has_yet_to_hear_of_the_administrators() {
    let cluster = Cluster::start();
    let (user, signers) = (cluster.profile().connect().unwrap(), vec![cluster.profile().key().clone()]);
    let project = user.client().project("demo").await.unwrap();
    let heir = subject(SetOwner, 0).public();
    publish_rotation(&cluster).await.set_owner(&signers, project.clone(), heir).await.unwrap();
    publish_rotation(&cluster).await.set_cap(&signers, project, Some(1000)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_for_a_split_project_applies_though_its_rings_have_yet_to_hear_of_the_administrators() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script("for at in f m; do keel admin split --at demo/$at --yes; done");
    let (user, signers) = (cluster.profile().connect().unwrap(), vec![cluster.profile().key().clone()]);
    let project = user.client().project("demo").await.unwrap();
    let heir = subject(SetOwner, 0).public();
    publish_rotation(&cluster).await.set_owner(&signers, project.clone(), heir).await.unwrap();
    publish_rotation(&cluster).await.set_cap(&signers, project.clone(), Some(1000)).await.unwrap();
    let members = user.members(project.id, Recency::Fresh).await.unwrap();
    assert!(members.len() == 3 && members.iter().all(|listed| *listed == members[0]), "{members:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_missed_a_change_of_administrators_follows_their_recovery_of_a_ring_that_missed_it_too()
{
    let mut scene = Scene::new().await;
    succeeds(&mut scene.cluster.keel("una", &["cp", "cluster.toml", "keel://reef/z"]));
    let away = Profile::open(scene.cluster.path("una")).unwrap();
    ONLY_IN_THE_SECOND_RING.iter().for_each(|name| _ = scene.cluster.stop(name, Signal::KILL));
    scene.rotate().await.unwrap();
    succeeds(&mut scene.cluster.order(&["recover", "--lost", "b-2,c-2"]));
    let user = away.connect().unwrap();
    assert_eq!(user.client().directory().appointment(), None);
    let read = user
        .with_patience(PATIENCE)
        .stat(&Key::new(scene.project.id, "z"), Pick::Latest, Recency::Fresh)
        .await;
    assert!(read.unwrap().value.is_some());
    assert_eq!(user.client().lies(), [].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_ring_saves_while_the_catalog_and_the_first_ring_have_no_quorum() {
    let mut scene = Scene::new().await;
    succeeds(&mut scene.cluster.keel("una", &["cp", "cluster.toml", "keel://reef/y"]));
    ["b-1", "c-1"].iter().for_each(|name| _ = scene.cluster.stop(name, Signal::KILL));
    let (brief, recent) = (scene.owner.with_patience(Duration::from_secs(1)), Duration::from_secs(4));
    until("the first ring's last header is old", async || {
        brief.right(scene.project.id, Recency::Within(recent)).await.is_err()
    })
    .await;
    succeeds(&mut scene.cluster.keel("una", &["cp", "cluster.toml", "keel://reef/z"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_site_shows_a_later_rings_files_while_the_first_ring_has_no_quorum() {
    let mut scene = Scene::new().await;
    succeeds(&mut scene.cluster.keel("una", &["cp", "cluster.toml", "keel://reef/z/a"]));
    let ask = crate::web::browser(scene.cluster.keel("una", &["web", "--json", "--listen", "127.0.0.1:0"]));
    ["b-1", "c-1"].iter().for_each(|name| _ = scene.cluster.stop(name, Signal::KILL));
    for page in ["?path=z/", "/file?path=z/a", "/deleted?path=z/"] {
        assert_eq!(ask("GET", &format!("/projects/reef{page}"), "").0, 200, "{page}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_project_is_whole_or_erased_in_every_ring_wherever_its_removal_is_killed() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    let mut project = None;
    for step in 1..STEPS {
        if project.is_none() {
            shell.script("keel project create reef; keel admin split --at reef/m --yes");
            project = owner.client().look_up_project("reef", Recency::Fresh).await.unwrap();
        }
        let keys = ["a", "z"].map(|path| Key::new(project.as_ref().unwrap().id, path));
        let removed = killed_after(step, owner.remove_project("reef", History::Erase)).await;
        let is_erased = async |key| {
            let history = owner.history(key, None, 9, Recency::Fresh).await;
            history.is_err_and(|error| matches!(error.class(), Class::NotFound | Class::Denied))
        };
        if owner.client().look_up_project("reef", Recency::Fresh).await.unwrap().is_none() {
            until("both rings have erased it", async || {
                is_erased(&keys[0]).await && is_erased(&keys[1]).await
            })
            .await;
            project = None;
        }
        if matches!(removed, Some(Ok(()))) {
            return;
        }
    }
    panic!("the removal never ran to its end");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_ring_erases_a_project_wherever_its_removal_is_killed_while_another_ring_is_down() {
    let mut scene = Scene::new().await;
    for url in ["keel://reef/a", "keel://reef/z"] {
        succeeds(&mut scene.cluster.keel("una", &["cp", "cluster.toml", url]));
    }
    ONLY_IN_THE_SECOND_RING.iter().for_each(|name| _ = scene.cluster.stop(name, Signal::KILL));
    let owner = scene.owner.with_patience(Duration::from_secs(2));
    for step in 1..STEPS {
        if let Some(removed) = killed_after(step, owner.remove_project("reef", History::Erase)).await {
            assert!(removed.is_err(), "the removal says that it is done");
            break;
        }
    }
    ONLY_IN_THE_SECOND_RING.iter().for_each(|name| scene.cluster.start(name));
    scene.await_agreement("once the second is back").await;
    for path in ["a", "z"] {
        let found = scene.owner.stat(&Key::new(scene.project.id, path), Pick::Latest, Recency::Fresh).await;
        assert!(found.unwrap().value.is_some(), "{path} is erased");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unshare_that_is_killed_takes_the_owners_recovery_key_out_of_every_ring_and_can_be_run_again() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        r#"eve() { KEEL_HOME=$PWD/eve keel "$@"; }
        keel admin invite eve --yes; eve login eve.invite
        keel project create trial --private --no-recovery-key; keel admin split --at trial/m --yes
        eve $(keel share trial $(eve whoami --json | sed 's/.*"key":"\([0-9a-f]*\)".*/\1/') --right owner | grep -o 'project accept .*')
        eve project recovery-key trial eve.recovery"#,
    );
    let owner = cluster.profile().connect().unwrap();
    let (project, eve) =
        (owner.client().project("trial").await.unwrap().id, owner.key_named("eve").await.unwrap());
    let rights = async || {
        Vec::from_iter(owner.members(project, Recency::Fresh).await.unwrap().iter().map(|ring| ring.len()))
    };
    assert_eq!(rights().await, [3, 3]);
    for step in 1..STEPS {
        killed_after(step, owner.share(project, vec![(eve, None)])).await;
        if rights().await[0] == 1 {
            break;
        }
    }
    until("the second ring has removed both keys", async || rights().await == [1, 1]).await;
    shell.run(&format!("unshare trial {eve}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_a_ring_refuses_is_an_error_and_is_reported_until_it_is_made_again() {
    let cluster = Cluster::start();
    let (shell, owner) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    shell.run("admin split --at demo/m --yes");
    let project = owner.client().project("demo").await.unwrap();
    refuse_the_next_change(&cluster, project.id).await;
    shell.run("admin split --at demo/t --yes");
    let signers = vec![shell.profile.key().clone()];
    assert!(Operator::remote(owner).set_cap(&signers, project, Some(1000)).await.is_err());
    let status = || String::from_utf8(shell.command("status").output().unwrap().stdout).unwrap();
    assert!(status().contains("refused the last change"));
    // Until then the owner's changes report the difference too, so she must be told who can end it.
    let shown = || String::from_utf8(shell.command("project show demo").output().unwrap().stdout).unwrap();
    assert!(shown().contains("keel admin set-quota demo"), "{}", shown());
    shell.run("admin set-quota demo 1kB --yes");
    assert!(!shown().contains("warning"));
    assert!(!status().contains("refused the last change"));
}

#[test]
fn a_change_that_only_the_first_ring_has_lost_is_reported_until_the_rings_agree() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let Scene { mut cluster, owner, project, .. } = runtime.block_on(Scene::new());
    cluster.prepare("d-2", &[]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("d-2");
    cluster.await_all_well();
    // Of the first ring's members, only one that has missed the change survives.
    cluster.stop("a-1", Signal::TERM);
    let limit = owner.configure(project.id, vec![Setting::KeepVersions(Some(1))]);
    runtime.block_on(limit).unwrap().saved().unwrap();
    // The client's links must end, or they would hand the request to that member when it is back.
    drop((owner, runtime));
    ["b-1", "c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("a-1");
    succeeds(&mut cluster.order(&["recover", "--lost", "b-1,c-1,d-1"]));

    let status = || String::from_utf8(cluster.keel("ann", &["status"]).output().unwrap().stdout).unwrap();
    let differs = "differs from a split project's first ring";
    eventually("status reports the difference", || status().contains(differs));
    let other_change = cluster.keel("una", &["share", "reef", "ada"]).output().unwrap();
    let said = String::from_utf8(other_change.stderr).unwrap();
    assert!(!other_change.status.success() && said.contains("set again what differs"), "{said}");
    assert!(status().contains(differs));
    succeeds(&mut cluster.keel("una", &["project", "set", "reef", "--keep-versions", "9"]));
    assert!(!status().contains(differs));
}

#[test]
fn a_ring_that_is_founded_after_a_rotation_follows_a_catalog_that_the_retired_keys_had_recovered() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    let add = |cluster: &mut Installation, names: &[&str]| {
        names.iter().for_each(|name| cluster.prepare(name, &[]));
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        names.iter().for_each(|name| cluster.install(name));
    };
    add(&mut cluster, &["b-2", "c-2"]);
    cluster.await_all_well();
    ["b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    succeeds(&mut cluster.order(&["recover", "--lost", "b-1,c-1"]));
    let keys = ADMINISTRATORS.map(|person| cluster.key_of(person));
    succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &keys[0], &keys[1], &keys[2]]));

    // With seven sites there are rings of seven.
    cluster.sites.extend(["e", "f", "g"]);
    add(&mut cluster, &["e-1", "f-1", "g-1"]);
    eventually("a new ring takes a project", || {
        let create = ["project", "create", "new", "--home", "e", "--faults", "2"];
        cluster.keel("una", &create).output().unwrap().status.success()
    });
}

/// Has the members of the ring that begins at `m` vouch for junk in place of the first ring's next change. The ring passes
/// that over, and so never applies the true one.
pub async fn refuse_the_next_change(cluster: &Cluster, project: keel_proof::ProjectId) {
    let (owner, key) = (cluster.profile().connect().unwrap(), Key::new(project, "m"));
    let first = owner.watermarks(&Key::new(project, ""), Recency::Fresh).await.unwrap();
    let (after, header) = (first.project.number, &first.certificate.header);
    let number = first.project.next(header.epoch).number;
    let change = keel_proof::propagation::ProjectChange {
        number,
        time: header.time,
        request: vec![0].into(),
        result: Default::default(),
    };
    for server in owner.client().directory().primaries() {
        let member =
            owner.client().user(keel_server::Folder::new(cluster.server(&server.name)).identity().unwrap());
        let vouch =
            member.prepare(key.clone(), keel_proof::Op::Vouch { after, change: change.clone() }).unwrap();
        member.submit(&vouch).await.unwrap();
    }
    assert_eq!(owner.watermarks(&key, Recency::Fresh).await.unwrap().project.number, number);
}
