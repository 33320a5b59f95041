//! What a project's name means after a recovery that has dropped a removal or a claim.

use std::fs;
use std::process::Command;

use keel_client::{Profile, Recency, User};
use keel_proof::catalog::removal_key;
use keel_proof::removal::History;
use keel_proof::{Condition, Key, KeyRange, Op, ProjectId};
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

    /// As [`Self::fail`], and every ring is then recovered.
    fn lose(&mut self, absent: &[&str], meanwhile: impl FnOnce(&Self)) {
        self.fail(absent, meanwhile);
        succeeds(&mut self.0.order(&["recover", "--lost", "b-1,c-1,d-1"]));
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

/// Brings the catalog's removal into the project's first ring alone.
async fn erase_first_part(owner: &User, project: ProjectId) {
    let first = Key::new(project, "");
    let freeze = owner.prepare(first.clone(), Op::Freeze(History::Erase)).unwrap();
    owner.submit(&freeze).await.unwrap().saved().unwrap();
    let removal = owner.prove(removal_key(project), Recency::Fresh).await.unwrap();
    owner.import(removal, &KeyRange { start: first.clone(), end: first }).await.unwrap();
}

#[test]
fn a_removal_that_a_ring_has_lost_is_finished_if_that_erases_no_save() {
    let mut scene = Scene::new();
    let names = ["empty", "full", "late", "past", "theirs"];
    let ids = names.map(|name| scene.create(name));
    let [empty, full, late, past, theirs] = std::array::from_fn(|at| address(names[at], ids[at]));
    scene.run("una", "cp precious keel://full/a");
    scene.run("una", "cp precious keel://past/a");
    scene.run("una", "rm keel://past/a");
    scene.lose_removals(&names);
    scene.call(async |una| {
        una.save(&Key::new(ids[2], "a"), "precious".into(), Condition::Always).await.unwrap().saved().unwrap()
    });

    // A member's profile takes no ring's word for a name, and says where the files are for as long as there are any.
    fails(&mut scene.keel("ada", "cp precious keel://empty/b"), 3, "no project named");
    for _ in 0..2 {
        fails(&mut scene.keel("ada", "cp precious keel://full/b"), 3, &full);
    }

    assert_eq!(scene.says("una", "project create empty", 0), "");
    scene.run("una", "cp precious keel://empty/new");
    fails(&mut scene.keel("una", &format!("ls {empty}")), 6, "may not read");

    for (name, old) in [("full", &full), ("late", &late), ("past", &past)] {
        assert!(scene.says("una", &format!("project create {name}"), 0).contains(old), "{name}");
        scene.run("una", &format!("cp precious keel://{name}/new"));
        assert_eq!(scene.run("una", &format!("ls keel://{name}")), "new\n");
        fails(&mut scene.keel("ada", &format!("cp precious keel://{name}/b")), 6, old);
        assert_eq!(scene.run("ada", &format!("cat --version 1 {old}/a")), "precious");
    }

    // Only an owner can freeze it. Until one does, its ring would confirm the name of a project that is not private.
    fails(&mut scene.keel("ada", "project create theirs --private"), 4, &theirs);
    scene.run("una", &format!("project rm {theirs}"));
    scene.run("ada", "project create theirs --private");

    // The advice works.
    fails(&mut scene.keel("ada", &format!("cp precious {full}/b")), 2, "no new files");
    fails(&mut scene.keel("una", &format!("project rm --erase-history {full}")), 4, &full);
    scene.run("ada", &format!("cp -r {full} rescued"));
    assert_eq!(fs::read(scene.0.path("rescued/a")).unwrap(), b"precious");
    scene.run("una", &format!("rm -r {full}"));
    scene.run("una", &format!("project rm --erase-history {full}"));
    fails(&mut scene.keel("una", &format!("ls {full}")), 6, "may not read");
    assert_eq!(scene.run("una", "cat keel://full/new"), "precious");
}

#[test]
fn a_split_project_that_is_left_behind_keeps_its_files_within_reach() {
    let mut scene = Scene::new();
    let project = scene.create("reef");
    let old = address("reef", project);
    for line in ["cp precious keel://reef/a", "cp precious keel://reef/z", "rm keel://reef/z"] {
        scene.run("una", line);
    }
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    scene.lose_removals(&["reef"]);

    fails(&mut scene.keel("una", "project rm reef"), 3, &old);
    fails(&mut scene.keel("una", &format!("project rm --erase-history {old}")), 4, &old);
    assert_eq!(scene.run("una", &format!("cat --version 1 {old}/z")), "precious");

    // The first ring erases its part, as one does that has lost nothing.
    scene.run("una", &format!("rm {old}/a"));
    scene.call(async |una| {
        let last = Key::new(project, "z");
        una.save(&last, "late".into(), Condition::Always).await.unwrap().saved().unwrap();
        erase_first_part(&una, project).await;
    });
    fails(&mut scene.keel("ada", "ls keel://reef"), 3, &old);
    scene.run("ada", &format!("cp -r {old} rescued"));
    assert_eq!(fs::read(scene.0.path("rescued/z")).unwrap(), b"late");
    scene.run("una", &format!("rm -r {old}"));
    scene.run("una", &format!("project rm --erase-history {old}"));
    fails(&mut scene.keel("una", &format!("ls {old}")), 6, "may not read");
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
    for ring in ["0", &project.born_in().0.to_string()] {
        succeeds(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1", "--ring", ring]));
    }
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    let code = |line: String| scene.keel("ada", &line).output().unwrap().status.code();
    eventually("the second ring is back", || code(format!("cat {by_id}/z")) == Some(6));
    assert_eq!(scene.run("ada", &format!("cat {by_id}/a")), "precious");

    let synced = code(format!("sync --delete {by_id} mine"));
    assert!(scene.0.path("mine/z").exists(), "the sync deleted a file that it could not list");
    assert_eq!([synced, code(format!("cp -r {by_id} rescued"))], [Some(6); 2]);
}

/// The first ring has erased the project and the second has not, as in the middle of a removal. The recovery only keeps
/// the servers from finishing it.
#[test]
fn a_removed_project_is_not_listed_as_empty() {
    let mut scene = Scene::new();
    let project = scene.create("reef");
    let by_id = address("reef", project);
    scene.run("una", "cp precious keel://reef/a");
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    scene.lose_removals(&["reef"]);
    fails(&mut scene.keel("ada", "ls keel://reef"), 3, &by_id);
    scene.run("ada", &format!("sync {by_id} mine"));
    scene.run("una", &format!("rm -r {by_id}"));
    assert_eq!(scene.run("ada", &format!("ls {by_id}")), "");
    scene.call(async |una| erase_first_part(&una, project).await);

    for options in ["", " --max-stale 30"] {
        let synced = scene.keel("ada", &format!("sync --delete{options} {by_id} mine")).output().unwrap();
        assert!(scene.0.path("mine/a").exists(), "the sync took a missing source for an empty one");
        assert_eq!(synced.status.code(), Some(6));
    }
    fails(&mut scene.keel("ada", &format!("cp -r {by_id} rescued")), 6, "may not read");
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
fn a_plain_read_shows_no_file_of_a_project_that_has_lost_its_name() {
    let mut scene = Scene::new();
    let [reef, _] = ["reef", "atoll"].map(|name| address(name, scene.create(name)));
    scene.run("una", "cp precious keel://reef/a");
    scene.run("una", "cp precious keel://atoll/a");
    scene.lose_removals(&["reef", "atoll"]);

    // This answer is the first that shows Ada's profile the recovery.
    fails(&mut scene.keel("ada", "cat --max-stale 1h keel://reef/a"), 3, "has been removed");
    fails(&mut scene.keel("ada", "ls --max-stale 1h keel://atoll"), 3, "has been removed");
    assert_eq!(scene.run("ada", &format!("cat --max-stale 1h {reef}/a")), "precious");
}

// Known issue K60e.
#[test]
#[should_panic(expected = "the save went to the removed project")]
fn a_removed_project_takes_no_save_while_the_catalog_is_down() {
    let mut scene = Scene::new();
    let ring = scene.create("reef").born_in().0.to_string();
    scene.fail(&SPARES, |scene| _ = scene.run("una", "project rm reef"));
    // The catalog's members have the removal, and are only down. So the command cannot announce the recovery.
    fails(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1", "--ring", &ring]), 5, "the catalog");
    let save = scene.keel("ada", "cp precious keel://reef/a").output().unwrap();
    assert!(!save.status.success(), "the save went to the removed project");
}

#[test]
fn a_client_that_keeps_running_learns_of_a_removal_soon_after_the_catalog_is_back() {
    let mut scene = Scene::new();
    let ring = scene.create("reef").born_in().0.to_string();
    scene.fail(&SPARES, |scene| _ = scene.run("una", "project rm reef"));
    fails(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1", "--ring", &ring]), 5, "the catalog");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ada = runtime.block_on(async { Profile::open(scene.0.path("ada")).unwrap().connect().unwrap() });
    let finds_the_project = || runtime.block_on(ada.project("reef", Recency::Fresh)).is_ok();
    assert!(finds_the_project(), "a catalog without a quorum stopped the project");

    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    eventually("the catalog is back", || scene.keel("una", "project ls").output().unwrap().status.success());
    // This is for how long a lookup that settled nothing holds.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(!finds_the_project(), "the name still means the removed project");
}

#[test]
fn a_name_means_its_new_project_at_once_if_only_the_catalog_was_recovered() {
    let mut scene = Scene::new();
    scene.fail(&SPARES, |scene| _ = scene.create("reef"));
    succeeds(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1", "--ring", "0"]));
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    scene.0.await_all_well();
    scene.run("una", "project create reef");
    let save = scene.keel("ada", "cp precious keel://reef/a").output().unwrap();
    // Any read of the catalog ends that.
    scene.run("ada", "project ls");
    fails(&mut scene.keel("ada", "cp precious keel://reef/b"), 6, "keel project forget reef");
    assert!(!save.status.success(), "the save went to the project that the catalog lost");
}

// Known issue K60d.
#[test]
#[should_panic(expected = "the save went to the project that the catalog lost")]
fn a_name_means_its_new_project_even_if_no_copy_in_reach_shows_the_recovery() {
    let mut scene = Scene::new();
    scene.run("una", "project create atoll --home b");
    let other = scene.call(async |una| una.client().project("atoll").await.unwrap().id.born_in());
    scene.fail(&SPARES, |scene| assert_ne!(scene.create("reef").born_in(), other));
    for ring in ["0", &other.0.to_string()] {
        succeeds(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1", "--ring", ring]));
    }
    scene.run("una", "project create reef --home b");
    // The old project's members come back, and reach no server that knows of the recovery.
    ["a-1"].iter().chain(&SPARES).for_each(|name| _ = scene.0.stop(name, Signal::TERM));
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    let save = scene.keel("ada", "cp precious keel://reef/a").output().unwrap();
    assert!(!save.status.success(), "the save went to the project that the catalog lost");
}

#[test]
fn a_plain_read_shows_no_file_of_a_project_that_the_catalog_lost() {
    let mut scene = Scene::new();
    scene.fail(&SPARES, |scene| {
        scene.create("reef");
        scene.run("una", "cp precious keel://reef/a");
    });
    succeeds(&mut scene.0.order(&["recover", "--lost", "b-1,c-1,d-1", "--ring", "0"]));
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    scene.0.await_all_well();
    scene.run("una", "project create reef");
    std::thread::sleep(std::time::Duration::from_secs(4));
    let read = scene.keel("ada", "cat --max-stale 3s keel://reef/a").output().unwrap();
    assert!(!read.status.success(), "the read showed the project that the catalog lost");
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
    scene.0.await_all_well();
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
