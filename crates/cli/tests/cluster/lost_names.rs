//! What a project's name means after a recovery that has dropped a removal or a claim (rules W16 and W17).

mod devices;
mod unconfirmed;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use keel_client::{Profile, Recency, User};
use keel_proof::removal::History;
use keel_proof::snapshot::TakeSnapshot;
use keel_proof::{Condition, Key, Op, ProjectId};
use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::site_by_site::Installation;

/// They have no seat before the recovery, and each has a copy of the catalog.
const SPARES: [&str; 3] = ["b-2", "c-2", "d-2"];

/// Every ring has the same four members. Una owns the projects, and Ada may write in them.
struct Scene(Installation);

impl Scene {
    fn new() -> Self {
        let mut cluster = Installation::running();
        for person in ["una", "ada"] {
            succeeds(&mut cluster.order(&["invite", person]));
            succeeds(&mut cluster.keel(person, &["login", &format!("{person}.invite")]));
        }
        fs::write(cluster.path("precious"), "precious").unwrap();
        SPARES.iter().for_each(|name| cluster.prepare(name, &[]));
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        SPARES.iter().for_each(|name| cluster.install(name));
        Self(cluster)
    }

    fn keel(&self, person: &str, line: &str) -> Command {
        self.0.keel(person, &Vec::from_iter(line.split(' ')))
    }

    #[track_caller]
    fn run(&self, person: &str, line: &str) -> String {
        succeeds(&mut self.keel(person, line))
    }

    /// Gives what the command said on standard error.
    #[track_caller]
    fn says(&self, person: &str, line: &str, code: i32) -> String {
        let output = self.keel(person, line).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}: {said}");
        said
    }

    /// Calls the library as Una, with a client whose links end with the call.
    fn call<T>(&self, call: impl AsyncFnOnce(User) -> T) -> T {
        let profile = Profile::open(self.0.path("una")).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async { call(profile.connect().unwrap()).await })
    }

    /// Una creates a project, and Ada's profile remembers it.
    fn create(&self, name: &str) -> ProjectId {
        self.run("una", &format!("project create {name}"));
        self.run("una", &format!("share {name} ada --right write"));
        self.run("ada", &format!("ls keel://{name}"));
        self.call(async |una| una.client().project(name).await.unwrap().id)
    }

    fn await_spares(&self) {
        let read = async |una: User| una.watermarks(&Key::new(ProjectId::CATALOG, ""), Recency::Fresh).await;
        let reached = self.call(read).unwrap().certificate.header.height.0 as f64;
        let height = |server| {
            let metrics = self.0.get(server, "/metrics");
            metrics.lines().find_map(|line| line.strip_prefix("keel_ring_height{ring=\"0\"} ")?.parse().ok())
        };
        eventually("the spares have the catalog", || SPARES.iter().all(|it| height(it) >= Some(reached)));
    }

    /// Of the members, only one survives, which has missed all that `meanwhile` does. So have `absent`.
    fn fail(&mut self, absent: &[&str], meanwhile: impl FnOnce(&Self)) {
        self.0.await_all_well();
        self.await_spares();
        ["a-1"].iter().chain(absent).for_each(|name| _ = self.0.stop(name, Signal::TERM));
        meanwhile(self);
        ["b-1", "c-1", "d-1"].iter().for_each(|name| _ = self.0.stop(name, Signal::KILL));
        for name in ["a-1"].iter().chain(absent) {
            self.0.start(name);
            eventually("it listens", || !self.0.get(name, "/health").is_empty());
        }
        // Una has seen what was lost, and accepts that.
        forget(&self.0.path("una"));
    }

    /// As [`Self::fail`]. Every ring is then recovered, and its plain projects are confirmed.
    fn lose(&mut self, absent: &[&str], meanwhile: impl FnOnce(&Self)) {
        self.fail(absent, meanwhile);
        succeeds(&mut self.0.order(&["recover", "--lost", "b-1,c-1,d-1"]));
        succeeds(&mut self.0.order(&["confirm"]));
    }

    fn recover(&self, options: &[&str]) -> Command {
        self.0.order(&[&["recover", "--lost", "b-1,c-1,d-1"], options].concat())
    }

    /// The catalog alone loses what `meanwhile` does. The other rings' members then come back.
    fn lose_in_the_catalog(&mut self, meanwhile: impl FnOnce(&Self)) {
        self.fail(&SPARES, meanwhile);
        succeeds(&mut self.recover(&["--ring", "0"]));
        ["b-1", "c-1", "d-1"].iter().for_each(|name| self.0.start(name));
    }

    /// Finishes a recovery, once the members are back that it was waiting for.
    fn reconcile(&self) -> String {
        let said = succeeds(&mut self.0.order(&["recover"]));
        self.0.await_all_well();
        said
    }

    fn status(&self) -> String {
        String::from_utf8(self.keel("ann", "status").output().unwrap().stdout).unwrap()
    }

    /// The rings lose the removal of these projects, and the catalog keeps it.
    fn lose_removals(&mut self, names: &[&str]) {
        self.lose(&[], |scene| {
            for name in names {
                scene.run("una", &format!("cp precious keel://{name}/dropped"));
                scene.run("una", &format!("rm -r keel://{name}"));
                scene.run("una", &format!("project rm --erase-history {name}"));
            }
            scene.await_spares();
        });
    }
}

fn address(name: &str, project: ProjectId) -> String {
    format!("keel://{name}~{:x}", project.0)
}

#[test]
fn w16_a_removal_that_a_ring_has_lost_is_finished_and_erases_no_save() {
    let mut scene = Scene::new();
    let names = ["empty", "full", "past", "theirs"];
    let [_, full, past, _] = names.map(|name| scene.create(name));
    scene.run("una", "cp precious keel://full/a");
    scene.run("una", "cp precious keel://past/a");
    scene.run("una", "rm keel://past/a");
    scene.lose_removals(&names);

    let late =
        async |una: User| una.save(&Key::new(full, "late"), "late".into(), Condition::Always).await?.saved();
    assert!(scene.call(late).is_err(), "the removed project took a save");
    for name in names {
        fails(&mut scene.keel("ada", &format!("cp precious keel://{name}/b")), 3, "no project named");
    }
    for (name, old) in [("full", full), ("past", past)] {
        assert_eq!(scene.says("una", &format!("project create {name}"), 0), "");
        scene.run("una", &format!("cp precious keel://{name}/new"));
        assert_eq!(scene.run("una", &format!("ls keel://{name}")), "new\n");
        fails(&mut scene.keel("ada", &format!("cp precious keel://{name}/b")), 6, "keel project forget");
        scene.run("una", &format!("project restore {name}~{:x} --as old-{name}", old.0));
        scene.run("una", &format!("project confirm old-{name} --yes"));
        assert_eq!(scene.run("ada", &format!("cat --version 1 keel://old-{name}/a")), "precious");
    }
    // No ring confirms the old project's name, so it may be made private, and by anyone.
    scene.run("ada", "project create theirs --private --no-recovery-key");
    scene.run("una", "project rm --erase-history empty");
}

#[test]
fn w16_a_split_project_whose_removal_was_lost_keeps_its_files_within_reach() {
    let mut scene = Scene::new();
    let by_id = address("reef", scene.create("reef"));
    for line in ["cp precious keel://reef/a", "cp precious keel://reef/z", "rm keel://reef/z"] {
        scene.run("una", line);
    }
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    scene.run("ada", &format!("sync {by_id} mine"));
    scene.lose_removals(&["reef"]);

    fails(&mut scene.keel("ada", "ls keel://reef"), 3, "no project named");
    for options in ["", " --max-stale 30"] {
        let synced = scene.keel("ada", &format!("sync --delete{options} {by_id} mine")).output().unwrap();
        assert!(scene.0.path("mine/a").exists(), "the sync took a missing source for an empty one");
        assert_eq!(synced.status.code(), Some(6));
    }
    fails(&mut scene.keel("ada", &format!("cp -r {by_id} rescued")), 6, "may not read");
    fails(&mut scene.keel("una", "project rm --erase-history --yes reef"), 4, "still has files");
    scene.run("una", "project restore reef");
    scene.run("una", "project confirm reef --yes");
    assert_eq!(scene.run("ada", "cat keel://reef/a"), "precious");
    assert_eq!(scene.run("ada", "cat --version 1 keel://reef/z"), "precious");
}

#[test]
fn w18_an_old_name_does_not_mean_a_project_whose_ring_has_lost_its_renaming() {
    let mut scene = Scene::new();
    scene.create("reef");
    scene.run("una", "cp precious keel://reef/a");
    scene.lose(&[], |scene| {
        scene.run("una", "rm keel://reef/a");
        scene.call(async |una| una.remove_project("reef", History::Keep).await.unwrap());
        scene.run("una", "project restore reef --as atoll");
        scene.await_spares();
    });
    fails(&mut scene.keel("ada", "cp precious keel://reef/b"), 3, "no project named");
    scene.run("ada", "cp precious keel://atoll/c");
    assert_eq!(scene.run("una", "ls keel://atoll"), "a\nc\n");
}

#[test]
fn a_plain_read_shows_no_file_of_a_project_that_has_lost_its_name() {
    let mut scene = Scene::new();
    for name in ["reef", "atoll"] {
        scene.create(name);
        scene.run("una", &format!("cp precious keel://{name}/a"));
    }
    scene.lose_removals(&["reef", "atoll"]);
    fails(&mut scene.keel("ada", "cat --max-stale 1h keel://reef/a"), 3, "no project named");
    fails(&mut scene.keel("ada", "ls --max-stale 1h keel://atoll"), 3, "no project named");
}

#[test]
fn a_removed_project_takes_no_save_while_the_catalog_is_down() {
    let mut scene = Scene::new();
    let ring = scene.create("reef").born_in().0.to_string();
    scene.run("una", "cp precious keel://reef/old");
    scene.fail(&SPARES, |scene| {
        scene.run("una", "rm keel://reef/old");
        scene.run("una", "project rm --erase-history reef");
    });
    // The catalog's members have the removal, and are only down. So the command cannot announce the recovery.
    fails(&mut scene.recover(&["--ring", &ring]), 5, "the catalog");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let gateway = runtime.block_on(async { Profile::open(scene.0.path("ada")).unwrap().connect().unwrap() });
    let finds_the_project = || runtime.block_on(gateway.project("reef", Recency::Fresh)).is_ok();
    finds_the_project();
    std::thread::scope(|scope| {
        scope
            .spawn(|| fails(&mut scene.keel("ada", "cat --max-stale 3s keel://reef/old"), 5, "not finished"));
        let save = scene.keel("ada", "cp precious keel://reef/a").output().unwrap();
        assert!(!save.status.success(), "the save went to the removed project");
    });
    assert!(scene.status().contains("its recovery is not finished"));

    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    scene.reconcile();
    assert!(!finds_the_project(), "the name still means the removed project");
}

#[test]
fn w17_a_catalog_gets_back_the_names_removals_and_ended_rights_that_it_has_lost() {
    let mut scene = Scene::new();
    succeeds(&mut scene.0.order(&["invite", "eve"]));
    scene.run("eve", "login eve.invite");
    succeeds(&mut scene.0.order(&["group", "lab", "--manager", "una"]));
    scene.run("una", "group add lab ada");
    for name in ["gone", "again"] {
        scene.create(name);
    }
    scene.lose_in_the_catalog(|scene| {
        scene.create("reef");
        for line in ["project rm gone", "project rm again", "project create again", "group remove lab ada"] {
            scene.run("una", line);
        }
        scene.run("una", "cp precious keel://reef/a");
        scene.run("una", "cp precious keel://again/a");
        succeeds(&mut scene.0.order(&["revoke", "eve"]));
        forget(&scene.0.path("ann"));
        // Only the rings' servers are to have the revocation.
        fs::remove_dir_all(scene.0.path("ann/orders")).unwrap();
        for signer in ["ann", "bo"] {
            fs::remove_file(scene.0.path(signer).join("user.key.kept")).unwrap();
        }
    });
    fails(&mut scene.keel("una", "project create reef"), 5, "a recovery is not finished");
    assert!(scene.status().contains("no project can be created or removed"));

    let said = scene.reconcile();
    assert!(said.contains("give the name to the project reef") && said.contains("revoke eve"), "{said}");
    fails(&mut scene.keel("ada", "project create reef"), 4, "another project named");
    scene.run("ada", "cp precious keel://reef/b");
    // Ann's profile knows these names only from the catalog.
    let listed = scene.run("ann", "project ls");
    assert!(listed.contains("reef") && listed.contains("again") && !listed.contains("gone"), "{listed}");
    assert_eq!(scene.run("una", "ls keel://reef"), "a\nb\n");
    assert_eq!(scene.run("una", "cat keel://again/a"), "precious");
    scene.run("una", "project create gone");
    fails(&mut scene.keel("eve", "project create hers"), 6, "");
    let ada = Profile::open(scene.0.path("ada")).unwrap().key().public();
    let membership = keel_proof::catalog::membership_key(&keel_proof::group::Group::key_of("lab"), &ada);
    let listed = scene.call(async |una| una.record(membership, Recency::Fresh).await.unwrap());
    assert!(
        matches!(listed, Some(keel_proof::catalog::Record::Membership(it)) if !it.is_member),
        "the catalog lists a member who has no right"
    );
    assert!(!scene.reconcile().contains("On their word"));
}

#[test]
fn a_name_means_one_project_even_if_no_copy_in_reach_shows_the_recovery() {
    let mut scene = Scene::new();
    scene.run("una", "project create atoll --home b");
    let other = scene.call(async |una| una.client().project("atoll").await.unwrap().id.born_in());
    scene.fail(&SPARES, |scene| assert_ne!(scene.create("reef").born_in(), other));
    succeeds(&mut scene.recover(&["--ring", "0"]));
    fails(&mut scene.recover(&["--ring", &other.0.to_string()]), 5, "--pass-over");
    let created = scene.keel("una", "project create reef --home b").output().unwrap();
    // The old project's members come back, and reach no server that knows of the recovery.
    ["a-1"].iter().chain(&SPARES).for_each(|name| _ = scene.0.stop(name, Signal::TERM));
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    let save = scene.keel("ada", "cp precious keel://reef/a").output().unwrap();
    assert!(!created.status.success(), "the save went to the project that the catalog lost: {save:?}");
    assert!(String::from_utf8_lossy(&created.stderr).contains("a recovery is not finished"), "{created:?}");
}

#[test]
fn w17_a_ring_that_was_passed_over_gets_back_the_names_that_are_free_and_closes_the_others() {
    let mut scene = Scene::new();
    scene.run("una", "project create atoll --home b");
    let other = scene.call(async |una| una.client().project("atoll").await.unwrap().id.born_in());
    scene.fail(&SPARES, |scene| {
        for name in ["reef", "lagoon"] {
            assert_ne!(scene.create(name).born_in(), other);
            scene.run("una", &format!("cp precious keel://{name}/old"));
        }
    });
    let rings = scene.call(async |una| Vec::from_iter(una.client().directory().rings.keys().copied()));
    let down = Vec::from_iter(rings.iter().filter(|it| it.0 != 0 && **it != other).map(|it| it.to_string()));
    succeeds(&mut scene.recover(&["--ring", &format!("0,{other}"), "--pass-over", &down.join(",")]));
    scene.run("una", "project create reef --home b");
    scene.run("una", "cp precious keel://reef/new");
    assert!(scene.status().contains("passed it over"));

    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    scene.reconcile();
    fails(&mut scene.keel("ada", "cp precious keel://reef/b"), 6, "keel project forget reef");
    assert!(!scene.keel("ada", "cat --max-stale 3s keel://reef/old").output().unwrap().status.success());
    assert_eq!(scene.run("una", "ls keel://reef"), "new\n");
    scene.run("una", "project restore reef --as old-reef");
    for name in ["old-reef", "lagoon"] {
        assert_eq!(scene.run("una", &format!("cat keel://{name}/old")), "precious");
    }
}

/// The first ring loses the end of Ada's right, and the second keeps it.
#[test]
fn a_listing_by_id_passes_over_no_ring_that_still_has_files() {
    let mut scene = Scene::new();
    let project = scene.create("reef");
    let by_id = address("reef", project);
    scene.run("una", "cp precious keel://reef/a");
    scene.run("una", "cp precious keel://reef/z");
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    scene.run("ada", &format!("sync {by_id} mine"));
    scene.fail(&SPARES, |scene| _ = scene.run("una", "unshare reef ada"));
    fails(&mut scene.recover(&["--ring", &format!("0,{}", project.born_in())]), 5, "not finished");
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    succeeds(&mut scene.0.order(&["recover"]));
    // `project confirm` would make the rings agree first.
    scene.call(async |una| {
        let first = una.is_confirmed_at(&Key::new(project, ""), Recency::Fresh).await.unwrap();
        let eras = vec![(String::new(), first.certificate.header.era), ("m".into(), Default::default())];
        una.decide(project, Op::ConfirmMembers { eras }).await.unwrap().saved().unwrap();
    });
    let code = |line: String| scene.keel("ada", &line).output().unwrap().status.code();
    let complaint = || scene.keel("ada", &format!("cat {by_id}/z")).output().unwrap().stderr;
    eventually("the second ring is back", || String::from_utf8_lossy(&complaint()).contains("may not read"));
    assert_eq!(code(format!("cat {by_id}/z")), Some(6));
    assert_eq!(scene.run("ada", &format!("cat {by_id}/a")), "precious");

    let synced = code(format!("sync --delete {by_id} mine"));
    assert!(scene.0.path("mine/z").exists(), "the sync deleted a file that it could not list");
    assert_eq!([synced, code(format!("cp -r {by_id} rescued"))], [Some(6); 2]);
}

#[test]
fn a_project_that_the_catalog_lost_hides_no_later_project() {
    let mut scene = Scene::new();
    scene.lose(&SPARES, |scene| {
        for line in ["create reef", "rm reef", "create reef", "create atoll", "rm atoll"] {
            scene.run("una", &format!("project {line}"));
        }
        // A lookup is anonymous, so Ada's profile has the records, and no floor that would show their loss.
        scene.run("ada", "project forget reef");
        scene.run("ada", "project forget atoll");
    });
    for name in ["reef", "atoll"] {
        scene.run("una", &format!("project create {name}"));
        scene.run("una", &format!("cp precious keel://{name}/a"));
        scene.run("una", &format!("share {name} ada"));
    }
    scene.run("ada", "project ls");
    assert!(
        scene.run("ada", "project ls --max-stale 1h").contains("atoll"),
        "the lost removal hid the project"
    );
    fails(&mut scene.keel("ada", "cat keel://reef/a"), 6, "keel project forget reef");
    scene.run("ada", "project forget reef");
    // Each command starts from the profile's file, so the new record has replaced the lost one there too.
    assert_eq!(scene.run("ada", "cat --max-stale 1h keel://reef/a"), "precious");
}

#[test]
fn a_client_that_keeps_running_looks_names_up_after_the_catalog_has_lost_what_it_saw() {
    let mut scene = Scene::new();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ada = runtime.block_on(async { Profile::open(scene.0.path("ada")).unwrap().connect().unwrap() });
    let look_up = |name| runtime.block_on(ada.client().look_up_project(name, Recency::Fresh));
    scene.fail(&SPARES, |scene| {
        scene.run("una", "project create reef");
        assert!(look_up("reef").unwrap().is_some());
    });
    succeeds(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1"]));
    scene.run("una", "project create atoll");
    assert!(look_up("atoll").unwrap().is_some());
    runtime.block_on(ada.client().refresh_layout()).unwrap();
    let listed = runtime.block_on(ada.projects(Recency::Fresh)).unwrap();
    assert!(listed.iter().any(|project| project.name == "atoll"));
}

#[test]
fn a_recovery_of_the_catalog_that_loses_every_group_ends_only_the_groups_rights() {
    let mut scene = Scene::new();
    scene.create("atoll");
    scene.run("una", "project create reef");
    scene.fail(&SPARES, |scene| {
        succeeds(&mut scene.0.order(&["group", "lab", "--manager", "una"]));
        for line in ["group add lab ada", "share reef @lab", "cp precious keel://reef/a"] {
            scene.run("una", line);
        }
        scene.run("ada", "cat keel://reef/a");
    });
    forget(&scene.0.path("ada"));
    forget(&scene.0.path("ann"));
    succeeds(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1", "--ring", "0"]));
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    scene.reconcile();
    fails(&mut scene.keel("ada", "cat keel://reef/a"), 6, "may not read");
    assert_eq!(scene.run("una", "cat keel://reef/a"), "precious");
    scene.run("ada", "cp precious keel://atoll/a");

    // A log with nothing but the recovery keeps nobody waiting for a new ring's servers.
    scene.0.sites.push("e");
    scene.0.prepare("e-1", &[]);
    succeeds(&mut scene.0.order(&["add", "cluster.toml"]));
    scene.0.install("e-1");
    scene.0.await_all_well();
    scene.run("una", "project create lagoon --home e");
}

#[test]
fn a_project_is_not_synced_or_moved_onto_itself_by_way_of_its_id() {
    let scene = Scene::new();
    let by_id = address("data", scene.create("data"));
    scene.run("una", "cp precious keel://data/sub/a");
    for line in [
        format!("sync --delete --force {by_id}/sub keel://data"),
        format!("sync --delete --force keel://data/sub {by_id}"),
        format!("mv {by_id}/sub/a keel://data/sub/a"),
    ] {
        let said = scene.keel("una", &line).output().unwrap();
        assert_eq!(scene.run("una", "cat keel://data/sub/a"), "precious", "{line}");
        assert!(String::from_utf8_lossy(&said.stderr).contains("the same project"), "{line}: {said:?}");
    }
}

/// Leaves a profile with no floors and no records of the catalog, as on a machine that has seen nothing.
fn forget(profile: &std::path::Path) {
    for file in fs::read_dir(profile.join("seen")).unwrap().map(Result::unwrap) {
        if ["floors-", "memory-"].iter().any(|kind| file.file_name().to_string_lossy().starts_with(kind)) {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

#[test]
fn a_profile_finds_no_user_whose_enrolment_a_recovery_has_dropped() {
    let mut scene = Scene::new();
    let find = |scene: &Scene, name| scene.call(async |una| una.key_named(name).await);
    scene.lose(&SPARES, |scene| {
        succeeds(&mut scene.0.order(&["invite", "eve"]));
        scene.run("eve", "login eve.invite");
        find(scene, "eve").unwrap();
    });
    assert!(scene.0.path("una/users.cache").exists());
    assert!(matches!(find(&scene, "eve"), Err(keel_client::Error::NotFound(_))));
    find(&scene, "ada").unwrap();
}

#[test]
fn n7_a_healthy_rings_part_is_read_though_the_first_ring_has_lost_the_snapshot() {
    let mut scene = Scene::new();
    let project = scene.create("reef");
    scene.run("una", "cp precious keel://reef/z");
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    scene.fail(&SPARES, |scene| _ = scene.run("una", "snapshot create reef paper"));
    fails(&mut scene.recover(&["--ring", &format!("0,{}", project.born_in())]), 5, "not finished");
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    scene.reconcile();
    scene.run("una", "project confirm reef --yes");
    assert_eq!(scene.run("ada", "cat keel://reef@paper/z"), "precious");
    fails(&mut scene.keel("ada", "ls keel://reef@paper"), 3, "lacks its part");
    fails(&mut scene.keel("una", "snapshot create reef paper"), 4, "never used twice");
}

#[test]
fn n9_the_address_of_a_snapshot_that_every_ring_has_lost_means_no_other_files() {
    let mut scene = Scene::new();
    scene.create("reef");
    for line in ["share reef ada --right owner", "cp precious keel://reef/a", "snapshot create reef kept"] {
        scene.run("una", line);
    }
    scene.lose(&SPARES, |scene| {
        ["first", "second"]
            .iter()
            .for_each(|name| _ = scene.run("una", &format!("snapshot create reef {name}")));
    });
    fails(&mut scene.keel("una", "snapshot create reef first"), 4, "never used twice");
    scene.run("ada", "snapshot create reef first");
    fails(&mut scene.keel("una", "cat keel://reef@first/a"), 3, "another has been taken");
    scene.run("una", "accept-loss");
    fails(&mut scene.keel("ada", "snapshot create reef second"), 4, "never used twice");
    assert_eq!(scene.run("ada", "cat keel://reef@kept/a"), "precious");
}

#[test]
fn n9_a_listing_tells_a_profile_of_the_snapshots_that_it_took_without_a_record() {
    let mut scene = Scene::new();
    let project = scene.create("reef");
    scene.lose(&SPARES, |scene| {
        scene.call(async |una| {
            let take = TakeSnapshot { name: "paper".into(), eras: vec![Default::default()] };
            let update = una.prepare(Key::new(project, ""), Op::TakeSnapshot(take.into())).unwrap();
            una.submit(&update).await.unwrap().saved().unwrap();
        });
        scene.run("una", "snapshot ls reef");
    });
    scene.run("una", "accept-loss");
    fails(&mut scene.keel("una", "snapshot create reef paper"), 4, "never used twice");
}

#[test]
fn n9_the_address_of_a_snapshot_whose_project_is_lost_means_no_other_files() {
    for is_claim_lost in [true, false] {
        let mut scene = Scene::new();
        scene.lose(if is_claim_lost { &SPARES } else { &[] }, |scene| {
            scene.run("una", "project create reef");
            scene.run("una", "snapshot create reef paper");
            if !is_claim_lost {
                scene.await_spares();
            }
        });
        assert_eq!(scene.says("una", "accept-loss", 0).contains("reef is lost"), is_claim_lost);
        if is_claim_lost {
            fails(&mut scene.keel("ada", "project create reef"), 4, "had snapshots");
        } else {
            scene.run("una", "project create reef");
            scene.run("una", "share reef ada --right owner");
            fails(&mut scene.keel("ada", "snapshot create reef paper"), 4, "never used twice");
        }
    }
}

#[test]
fn a_private_save_goes_on_after_a_loss_and_hides_nothing() {
    let mut scene = Scene::new();
    scene.run("ada", "project create reef --private --no-recovery-key");
    scene.run("ada", "back-up-key ada.key");
    scene.run("laptop", "login --backup ada.key");
    fs::set_permissions(scene.0.path("precious"), fs::Permissions::from_mode(0o600)).unwrap();
    scene.run("ada", "cp precious keel://reef/old");
    scene.run("ada", "project create plain");
    scene.lose(&SPARES, |scene| {
        // The catalog then cannot confirm a name in the ring's place.
        for line in
            ["project create lost", "cp precious keel://reef/dropped", "cp precious keel://plain/dropped"]
        {
            scene.run("ada", line);
        }
    });
    scene.run("laptop", "project confirm reef --yes");
    scene.run("ada", "cp precious keel://plain/new");
    scene.run("ada", "cp precious keel://reef/new");
    succeeds(
        scene
            .keel("ada", "cp - keel://reef/old")
            .stdin(fs::File::open(scene.0.path("cluster.toml")).unwrap()),
    );
    fails(&mut scene.keel("ada", "ls keel://reef"), 7, "accept-loss");
    scene.run("ada", "accept-loss");
    assert_eq!(scene.run("ada", "cat keel://reef/new"), "precious");
    scene.run("ada", "cp keel://reef/old fetched");
    assert_eq!(fs::metadata(scene.0.path("fetched")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn accepting_a_loss_founds_again_a_project_that_only_the_catalog_has() {
    let mut scene = Scene::new();
    scene.lose(&[], |scene| {
        scene.run("ada", "project create reef");
        scene.run("ada", "project create trial --private --no-recovery-key");
        scene.await_spares();
    });
    assert!(scene.says("ada", "accept-loss", 0).contains("had lost all of keel://reef"));
    for name in ["reef", "trial"] {
        scene.run("ada", &format!("project confirm {name} --yes"));
        scene.run("ada", &format!("cp precious keel://{name}/a"));
        assert_eq!(scene.run("ada", &format!("cat keel://{name}/a")), "precious");
    }
}
