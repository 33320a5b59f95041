//! A name reaches only the project that has it, and only a user's own act changes what it means to her (rule W18).

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use keel_admin::Operator;
use keel_client::{Profile, User};
use keel_proof::citation::Citation;
use keel_proof::removal::History;
use keel_proof::{Condition, Document, Hash, RingId, SaveProof};
use rustix::process::Signal;

use crate::harness::{Cluster, fails, succeeds};
use crate::projects::Shell;
use crate::site_by_site::Installation;

const PEOPLE: [&str; 2] = ["una", "eve"];

struct Scene(Installation);

impl Scene {
    fn new() -> Self {
        let cluster = Installation::running();
        for person in PEOPLE {
            succeeds(&mut cluster.order(&["invite", person]));
            succeeds(&mut cluster.keel(person, &["login", &format!("{person}.invite")]));
        }
        Self(cluster)
    }

    fn keel(&self, person: &str, line: &str) -> Command {
        self.0.keel(person, &Vec::from_iter(line.split(' ')))
    }

    #[track_caller]
    fn run(&self, person: &str, line: &str) -> String {
        succeeds(&mut self.keel(person, line))
    }

    fn attempt(&self, person: &str, line: &str) -> Option<String> {
        let output = self.keel(person, line).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    /// Calls the library with this person's key. Her profile learns nothing of it.
    fn call<T>(&self, person: &str, call: impl AsyncFnOnce(User) -> T) -> T {
        let profile = Profile::open(self.0.path(person)).unwrap();
        let connect = || profile.connect().unwrap().client().user(profile.key().clone());
        tokio::runtime::Runtime::new().unwrap().block_on(async { call(connect()).await })
    }

    /// Creates a project that both own. Version 1 of its deleted file `mark` tells it from all others.
    fn create(&self, person: &str, name: &str, mark: &str) {
        fs::write(self.0.path("mark"), mark).unwrap();
        let other = PEOPLE.into_iter().find(|other| *other != person).unwrap();
        self.run(person, &format!("project create {name}"));
        self.run(person, &format!("share {name} {other} --right owner"));
        self.run(person, &format!("cp mark keel://{name}/mark"));
        self.run(person, &format!("rm keel://{name}/mark"));
    }

    fn mark(&self, person: &str, name: &str) -> Option<String> {
        self.attempt(person, &format!("cat --version 1 keel://{name}/mark"))
    }

    fn close(&self, name: &str) {
        self.call("eve", async |eve| eve.remove_project(name, History::Keep).await.unwrap());
    }

    fn id_of(&self, name: &str) -> String {
        format!("{:x}", self.call("eve", async |eve| eve.client().project(name).await.unwrap().id.0))
    }

    /// Takes the catalog's quorum away, and no other ring's.
    fn stop_the_catalog(&mut self) {
        let (leavers, joiners) = (["b-1", "c-1"], ["b-2", "c-2"]);
        joiners.iter().for_each(|name| self.0.prepare(name, &[]));
        succeeds(&mut self.0.order(&["add", "cluster.toml"]));
        joiners.iter().for_each(|name| self.0.install(name));
        self.0.await_all_well();
        let signers = ["ann", "bo"].map(|person| Profile::open(self.0.path(person)).unwrap().key().clone());
        self.call("ann", async |ann| {
            let (directory, operator) = (ann.fresh_directory().await.unwrap(), Operator::remote(ann));
            let servers = directory.servers.values().filter(|server| leavers.contains(&&*server.name));
            let servers = Vec::from_iter(servers.map(|server| server.id));
            let mut moves = operator.plan_replacement(&operator.survey().await, &servers).unwrap();
            moves.retain(|planned| planned.member_change.ring != RingId::CATALOG);
            operator.carry_out(&signers.to_vec(), &moves, |_| ()).await.unwrap();
        });
        PEOPLE.iter().for_each(|person| _ = self.attempt(person, "status"));
        leavers.iter().for_each(|name| _ = self.0.stop(name, Signal::KILL));
    }
}

#[test]
fn a_record_that_its_ring_refutes_is_not_used_while_the_catalog_is_down() {
    let mut scene = Scene::new();
    scene.create("una", "survey", "first");
    scene.close("survey");
    scene.run("eve", "project restore survey --as archive");
    scene.run("eve", "restore keel://archive/mark");
    scene.stop_the_catalog();
    for command in ["cat", "cat --max-stale 1h", "rm"] {
        assert_eq!(scene.attempt("una", &format!("{command} keel://survey/mark")), None, "{command}");
    }
    assert_eq!(scene.run("eve", "cat keel://archive/mark"), "first");
}

#[test]
fn a_profile_that_has_not_used_the_name_creates_its_own_restored_project_again() {
    let scene = Scene::new();
    succeeds(Command::new("cp").arg("-a").args(["una", "laptop"].map(|it| scene.0.path(it))));
    scene.create("una", "survey", "first");
    scene.close("survey");
    scene.run("una", "project restore survey");
    scene.run("laptop", "project create survey");
    assert_eq!(scene.mark("laptop", "survey").unwrap(), "first");
}

#[test]
fn being_made_an_owner_is_no_consent_to_a_restoration() {
    let scene = Scene::new();
    for person in PEOPLE {
        scene.create(person, "survey", person);
        scene.close("survey");
    }
    scene.run("una", "project restore survey");
    assert_eq!(scene.mark("una", "survey").unwrap(), "una");

    scene.run("una", "project rm --erase-history survey");
    for line in ["project restore survey", "project rm --erase-history survey"] {
        fails(&mut scene.keel("una", line), 2, "created by eve");
    }
    scene.run("eve", "project restore survey");
    for line in ["project restore survey", "ls keel://survey"] {
        fails(&mut scene.keel("una", line), 6, "keel project forget");
    }
}

#[test]
fn having_created_a_project_is_no_consent_to_the_name_that_another_gives_it() {
    let scene = Scene::new();
    scene.create("una", "corals", "earlier");
    let earlier = scene.id_of("corals");
    scene.close("corals");
    scene.create("una", "corals", "later");
    scene.run("una", "project rm --erase-history corals");
    scene.run("eve", &format!("project restore corals~{earlier}"));
    fails(&mut scene.keel("una", "project create corals"), 4, "another project");
    fails(&mut scene.keel("una", "cp mark keel://corals/next"), 6, "keel project forget");
    scene.run("una", "project forget corals");
    assert_eq!(scene.mark("una", "corals").unwrap(), "earlier");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_project_is_neither_read_nor_changed_under_a_name_that_it_has_lost() {
    let cluster = Cluster::start();
    let (shell, mut options) = (Shell::new(&cluster), keel::Options::default());
    options.profile = Some(shell.profile.folder().into());
    shell.script("keel project create survey; echo 1 | keel cp - keel://survey/f");
    let keel = keel::Keel::open_with(options).await.unwrap();
    let survey = keel.project("survey").await.unwrap();
    survey.remove("f", Condition::Always).await.unwrap();
    let close =
        async |name| shell.profile.connect().unwrap().remove_project(name, History::Keep).await.unwrap();
    close("survey").await;
    shell.script("keel project restore survey --as archive; keel restore keel://archive/f");

    let archive = keel.project("archive").await.unwrap();
    assert_eq!(survey.read("f").await.unwrap_err().kind(), keel::ErrorKind::NotFound);
    assert_eq!(survey.remove("f", Condition::Always).await.unwrap_err().kind(), keel::ErrorKind::NotFound);
    archive.remove("f", Condition::Always).await.unwrap();

    close("archive").await;
    shell.fails("project rm --erase-history survey", 2, "survey~");
}

#[test]
fn the_administrators_split_the_project_that_has_the_name_now() {
    let scene = Scene::new();
    scene.create("una", "reef", "earlier");
    succeeds(&mut scene.0.order(&["set-quota", "reef", "1GB"]));
    scene.close("reef");
    scene.create("una", "reef", "later");
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    let rings = scene.call("una", async |una| {
        una.ledgers(una.client().project("reef").await.unwrap().id, keel_client::Recency::Fresh)
            .await
            .unwrap()
    });
    assert_eq!(rings.len(), 2);
}

#[test]
fn w22_a_certificate_proves_a_name_only_for_the_time_in_which_its_project_had_it() {
    let scene = Scene::new();
    scene.create("eve", "corals", "early");
    scene.run("eve", "certificate export --version 1 keel://corals/mark early");
    let id = scene.id_of("corals");
    scene.close("corals");
    for line in [
        "project restore corals --as other",
        "certificate export --version 1 keel://other/mark renamed",
        "cp mark keel://other/result",
        "snapshot create other paper",
        "certificate export keel://other/result late",
        "certificate export keel://other@paper cited",
    ] {
        scene.run("eve", line);
    }
    let read = |file| fs::read(scene.0.path(file)).unwrap();
    let SaveProof { project, founding, .. } = SaveProof::from_text(&read("early")).unwrap();
    let edited = SaveProof { project: project.clone(), ..SaveProof::from_text(&read("late")).unwrap() };
    fs::write(scene.0.path("edited"), edited.to_text()).unwrap();
    let edited = Citation { project, ..Citation::from_text(&read("cited")).unwrap() };
    fs::write(scene.0.path("miscited"), edited.to_text()).unwrap();

    for (file, kind, name) in [
        ("early", "certificate", "corals"),
        ("late", "certificate", "other"),
        ("cited", "citation", "other"),
        ("renamed", "certificate", &format!("other~{id}")),
        ("edited", "certificate", &format!("corals~{id}")),
        ("miscited", "citation", &format!("corals~{id}")),
    ] {
        let said = scene.run("una", &format!("certificate check {file}"));
        let shown = said.split_once("keel://").unwrap().1.split(['/', '@']).next();
        assert!(shown == Some(name) && said.contains(&id), "{file}: {said}");
        let verifier = format!("{}/../../spec/verify_{kind}.py", env!("CARGO_MANIFEST_DIR"));
        let mut python = Command::new("python3");
        let said = succeeds(
            python.args(["-B", &verifier]).arg(scene.0.path(file)).arg(founding.cluster().to_string()),
        );
        assert!(said.contains(&format!(r#""project": "{name}", "project_id": "{id}""#)), "{file}: {said}");
    }
}

/// A project is known here by its mark.
#[derive(Default)]
struct Model {
    holders: BTreeMap<&'static str, String>,
    /// What each name means to each person who has used it.
    meanings: BTreeMap<(&'static str, &'static str), String>,
    /// Each project's mark, by its id.
    projects: BTreeMap<String, String>,
    /// Who has given which name to which project, by creating or restoring it.
    namings: BTreeSet<(&'static str, &'static str, String)>,
}

impl Model {
    /// Returns whether the read reached a project.
    fn check(&mut self, person: &'static str, name: &'static str, read: Option<String>) -> bool {
        let Some(mark) = read else { return false };
        assert_eq!(self.holders.get(name), Some(&mark), "{name} reached a project of another name");
        assert_eq!(
            *self.meanings.entry((person, name)).or_insert(mark.clone()),
            mark,
            "{name} changed hands"
        );
        true
    }
}

#[test]
fn no_run_of_removals_and_restorations_leads_a_name_to_the_wrong_project() {
    const NAMES: [&str; 3] = ["one", "two", "three"];
    let (mut scene, mut model, mut restored) = (Scene::new(), Model::default(), 0);
    for step in 0..60_u32 {
        let [kind, who, which, other, ..] = Hash::of("names", &step).0.map(usize::from);
        let (person, name) = (PEOPLE[who % 2], NAMES[which % 3]);
        let given = match (model.holders.get(name).cloned(), kind % 6) {
            (Some(_), 0..3) => {
                scene.close(name);
                model.holders.remove(name);
                continue;
            }
            (Some(mark), 3) => {
                scene.run(person, &format!("project forget {name}"));
                mark
            }
            (None, 0..2) => {
                scene.create(person, name, &step.to_string());
                model.projects.insert(scene.id_of(name), step.to_string());
                model.namings.insert((person, name, step.to_string()));
                step.to_string()
            }
            (None, 2..5) => {
                let old = if other % 2 == 0 { name } else { NAMES[other % 3] };
                let Some(_) = scene.attempt(person, &format!("project restore {old} --as {name}")) else {
                    continue;
                };
                let mark = model.projects[&scene.id_of(name)].clone();
                let is_meant = model.meanings.get(&(person, old)).is_none_or(|meant| *meant == mark);
                let has_named_it = model.namings.contains(&(person, old, mark.clone()));
                assert!(is_meant || has_named_it, "step {step} restored a stranger's project");
                model.namings.insert((person, name, mark.clone()));
                restored += 1;
                mark
            }
            _ => {
                model.check(person, name, scene.mark(person, name));
                continue;
            }
        };
        model.holders.insert(name, given.clone());
        model.meanings.insert((person, name), given);
        assert!(model.check(person, name, scene.mark(person, name)), "step {step}");
    }
    assert!(restored > 2);

    scene.stop_the_catalog();
    let scene = &scene;
    std::thread::scope(|scope| {
        let read = |person, name| (person, name, scope.spawn(move || scene.mark(person, name)));
        let reads = PEOPLE.map(|person| NAMES.map(|name| read(person, name)));
        for (person, name, read) in reads.into_iter().flatten() {
            let is_hers =
                model.holders.get(name).is_some_and(|it| model.meanings.get(&(person, name)) == Some(it));
            assert!(
                model.check(person, name, read.join().unwrap()) || !is_hers,
                "{person} cannot read {name}"
            );
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_proof_that_a_stranger_has_no_right_names_no_member() {
    let cluster = Cluster::start();
    let member = keel_proof::SecretKey::from_seed([9; 32]).public();
    Shell::new(&cluster).run(&format!("share demo {member} --right read"));
    let shell = Shell::stranger(&cluster);
    let stranger = shell.profile.connect().unwrap().with_patience(crate::harness::PATIENCE);
    let key = keel_proof::Key::new(stranger.client().project("demo").await.unwrap().id, "");
    let answer = stranger.standing(&key, keel_client::Recency::Fresh).await.unwrap();
    let proof = keel_proof::encode(&answer.certificate_and_proof().1);
    assert!(!proof.windows(32).any(|it| it == member.0), "a stranger is shown a member's key");
}
