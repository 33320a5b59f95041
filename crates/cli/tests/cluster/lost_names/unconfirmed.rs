//! Rule W24: after a recovery that may have lost saves, a project is shared with nobody until its members are confirmed.

use super::*;

const WAITS: &str = "until one of its owners runs `keel project confirm`";

impl Scene {
    /// Eve has a profile too.
    fn with_eve() -> Self {
        let scene = Self::new();
        succeeds(&mut scene.0.order(&["invite", "eve"]));
        scene.run("eve", "login eve.invite");
        scene
    }

    fn key_of(&self, person: &str) -> String {
        Profile::open(self.0.path(person)).unwrap().key().public().to_string()
    }

    /// Una shares her private project, and the member accepts it.
    fn share_privately(&self, person: &str, right: &str) {
        let said = self.run("una", &format!("share trial {} --right {right}", self.key_of(person)));
        self.run(person, said.lines().find_map(|line| line.strip_prefix("  keel ")).unwrap());
    }
}

/// CL2a, and CL12b in a plain project.
#[test]
fn w24_a_lost_unshare_or_snapshot_leaks_nothing_and_means_no_other_files_until_an_owner_confirms() {
    let mut scene = Scene::with_eve();
    scene.create("reef");
    scene.create("atoll");
    for line in ["share reef eve --right write", "share reef ada --right owner"] {
        scene.run("una", line);
    }
    fs::write(scene.0.path("large"), vec![7; 3 << 20]).unwrap();
    scene.fail(&SPARES, |scene| {
        scene.run("una", "unshare reef eve");
        scene.run("una", "snapshot create reef paper");
    });
    let said = succeeds(&mut scene.recover(&[]));
    for said in [said, scene.status()] {
        assert!(said.contains("atoll, reef. An owner of each must run `keel project confirm"), "{said}");
    }

    scene.run("ada", "cp precious keel://reef/later");
    for line in [
        "cat keel://reef/later",
        "cat --max-stale 1h keel://reef/later",
        "cat --newest keel://reef/later",
        "ls keel://reef",
        "cp precious keel://reef/hers",
        "cp large keel://reef/hers",
        "rm keel://reef/later",
        "project confirm reef --yes",
    ] {
        fails(&mut scene.keel("eve", line), 6, WAITS);
    }
    fails(&mut scene.keel("ada", "snapshot create reef paper"), 6, WAITS);
    assert!(scene.run("ada", "project show reef").contains("keel project confirm reef"));
    assert_eq!(scene.run("eve", "accept-loss"), "");
    let gateway = crate::s3::Gateway::run(scene.keel("eve", "s3 --json --listen 127.0.0.1:0"));
    let site = crate::web::browser(scene.keel("eve", "web --json --listen 127.0.0.1:0"));
    for (status, said) in [
        gateway.ask("GET /reef/later", &[], ""),
        gateway.ask("PUT /reef/hers", &[], "x"),
        site("GET", "/projects/reef/content?path=later", ""),
    ] {
        assert!(status == 403 && said.contains(WAITS), "{status}: {said}");
    }
    fails(&mut scene.keel("ada", "project confirm reef"), 2, &scene.key_of("eve"));

    scene.run("una", "accept-loss");
    assert!(!scene.says("ada", "project confirm reef --yes", 0).contains(&scene.key_of("eve")));
    fails(&mut scene.keel("eve", "cat keel://reef/later"), 6, "may not read");
    fails(&mut scene.keel("ada", "snapshot create reef paper"), 4, "never used twice");
    scene.run("ada", "snapshot create reef paper-2");

    fails(&mut scene.keel("ada", "ls keel://atoll"), 6, WAITS);
    assert!(succeeds(&mut scene.0.order(&["confirm"])).contains(&scene.key_of("eve")));
    scene.run("ada", "cp large keel://atoll/a");
    assert!(!scene.status().contains("confirm"));
}

/// CL12b.
#[test]
fn w24_nobody_saves_in_a_private_project_until_an_owner_has_given_it_a_new_key() {
    let mut scene = Scene::with_eve();
    scene.run("una", "project create trial --recovery-key trial.recovery");
    scene.share_privately("ada", "owner");
    scene.share_privately("eve", "write");
    scene.run("eve", "cp precious keel://trial/old");
    let unshare = format!("unshare trial {}", scene.key_of("eve"));
    scene.lose(&SPARES, |scene| _ = scene.run("una", &unshare));

    fails(&mut scene.keel("ada", "cp precious keel://trial/later"), 6, WAITS);
    fails(&mut scene.keel("eve", "cat keel://trial/old"), 6, WAITS);
    assert_eq!(scene.run("ada", "cat keel://trial/old"), "precious");
    scene.run("una", "accept-loss");
    let before = scene.run("ada", "project show trial");
    assert!(scene.run("ada", "project confirm trial --yes").contains("under a new key"));
    let fingerprint = |shown: &str| shown.lines().find(|it| it.contains("fingerprint")).unwrap().to_owned();
    assert_ne!(fingerprint(&scene.run("ada", "project show trial")), fingerprint(&before));
    scene.run("ada", "cp precious keel://trial/later");
    assert_eq!(scene.run("una", "cat keel://trial/later"), "precious");
    fails(&mut scene.keel("eve", "cat keel://trial/later"), 6, "may not read");
}

/// JA5. The second ring keeps a `share` and an `unshare` that the first loses.
#[test]
fn w24_a_confirmation_leaves_each_member_of_a_split_project_her_least_right_in_every_ring() {
    let mut scene = Scene::with_eve();
    let project = scene.create("reef");
    for line in ["cp precious keel://reef/a", "cp precious keel://reef/z", "share reef ann"] {
        scene.run("una", &line.replace("ann", &scene.key_of("ann")));
    }
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    scene.fail(&SPARES, |scene| {
        scene.run("una", "share reef eve");
        scene.run("una", "unshare reef ada");
    });
    fails(&mut scene.recover(&["--ring", &format!("0,{}", project.born_in())]), 5, "not finished");
    ["b-1", "c-1", "d-1"].iter().for_each(|name| scene.0.start(name));
    succeeds(&mut scene.0.order(&["recover"]));
    assert!(succeeds(&mut scene.0.order(&["confirm"])).contains("these projects: reef."));
    let codes = |person| {
        ["a", "z"].map(|path| {
            scene.keel(person, &format!("cat keel://reef/{path}")).output().unwrap().status.code()
        })
    };
    eventually("no ring serves a member", || ["eve", "ada"].map(codes) == [[Some(6); 2]; 2]);

    scene.run("una", "project confirm reef --yes");
    scene.run("ann", "accept-loss");
    assert_eq!(["eve", "ada", "ann"].map(codes), [[Some(6); 2], [Some(6); 2], [Some(0); 2]]);
    scene.0.await_all_well();
}

/// OP22b. Every server and the signers' profiles are put back.
#[test]
fn w24_a_restore_that_undoes_a_revocation_gives_that_key_no_new_work() {
    let mut scene = Scene::new();
    scene.create("reef");
    let servers = ["a-1", "b-1", "c-1", "d-1", "b-2", "c-2", "d-2"];
    let copy_all = |scene: &mut Scene, script: &str| {
        servers.iter().for_each(|name| _ = scene.0.stop(name, Signal::TERM));
        let script = format!("set -e; for it in ann bo {}; do {script}; done", servers.join(" "));
        succeeds(Command::new("sh").args(["-c", &script]).current_dir(scene.0.path("")));
        servers.iter().for_each(|name| scene.0.start(name));
    };
    scene.0.await_all_well();
    copy_all(&mut scene, "cp -a $it $it.backup");
    scene.0.await_all_well();
    succeeds(&mut scene.0.order(&["revoke", "ada"]));
    copy_all(&mut scene, "rm -r $it; mv $it.backup $it; [ ! -d $it/data ] || touch $it/data/restored");
    eventually("the rings wait for a recovery", || scene.status().contains("old or empty disks"));
    succeeds(&mut scene.0.order(&["recover"]));

    scene.run("una", "accept-loss");
    scene.run("una", "cp precious keel://reef/new");
    fails(&mut scene.keel("ada", "cat keel://reef/new"), 6, WAITS);
    succeeds(&mut scene.0.order(&["revoke", "ada"]));
    succeeds(&mut scene.0.order(&["confirm"]));
    fails(&mut scene.keel("ada", "cat keel://reef/new"), 6, "may not read");
}

/// NR2.
#[test]
fn w24_an_owner_is_shown_who_is_in_each_group_that_she_confirms() {
    let mut scene = Scene::with_eve();
    succeeds(&mut scene.0.order(&["group", "lab", "--manager", "ada"]));
    scene.run("ada", "group add lab eve");
    scene.run("una", "project create reef");
    scene.run("una", "share reef @lab");
    scene.fail(&SPARES, |scene| _ = scene.run("ada", "group remove lab eve"));
    succeeds(&mut scene.recover(&[]));
    fails(&mut scene.keel("una", "project confirm reef"), 2, &scene.key_of("eve"));
    assert!(scene.run("una", "project confirm reef --yes --json").contains(&scene.key_of("eve")));
}

/// NR4 and NR6.
#[test]
fn w24_a_private_projects_lost_demotions_are_repeated_and_its_lost_recovery_key_is_named() {
    let mut scene = Scene::with_eve();
    scene.run("una", "project create trial --private --no-recovery-key");
    scene.run("una", "cp precious keel://trial/old");
    scene.share_privately("ada", "owner");
    scene.share_privately("eve", "write");
    scene.lose(&SPARES, |scene| {
        for person in ["ada", "eve"] {
            scene.run("una", &format!("share trial {} --right read", scene.key_of(person)));
        }
        scene.run("una", "project recovery-key trial trial.recovery");
    });
    scene.run("una", "accept-loss");
    let said = scene.says("una", "project confirm trial --yes", 0);
    assert!(said.contains("a recovery key that will no longer work"), "{said}");
    assert!(said.contains("has no recovery key"), "{said}");
    for person in ["ada", "eve"] {
        assert_eq!(scene.run(person, "cat keel://trial/old"), "precious");
        assert_eq!(scene.keel(person, "rm keel://trial/old").output().unwrap().status.code(), Some(6));
    }
}

/// NF4 and NF6.
#[test]
fn accepting_a_loss_lowers_its_own_user_last_and_a_demoted_owner_only_passes_word_on() {
    let mut scene = Scene::with_eve();
    let projects = ["atoll", "cay", "reef", "shoal"];
    for project in projects {
        scene.create(project);
        scene.run("una", &format!("share {project} ada --right owner"));
        scene.run("una", &format!("share {project} eve --right write"));
    }
    scene.run("una", "project create trial --private --no-recovery-key");
    scene.share_privately("ada", "owner");
    scene.share_privately("eve", "read");
    scene.run("ada", &format!("share trial {} --right write", scene.key_of("eve")));
    scene.run("ada", &format!("share trial {} --right read", scene.key_of("una")));
    scene.lose(&SPARES, |scene| {
        for project in projects {
            scene.run("una", &format!("unshare {project} eve"));
            scene.run("una", &format!("share {project} una --right read"));
        }
    });
    scene.run("ada", "project confirm trial --yes");
    let said = scene.says("una", "accept-loss", 0);
    assert!(said.contains("beyond what you last left her"), "{said}");
    for project in projects {
        let members = scene.run("ada", &format!("project members {project}"));
        assert!(members.contains("read   una") && !members.contains("eve"), "{members}");
    }
}

/// DV4.
#[test]
fn w28_a_lost_end_leaves_no_lasting_right_and_accepting_no_loss_ends_no_grant() {
    let mut scene = Scene::new();
    scene.create("reef");
    scene.lose(&SPARES, |scene| _ = scene.run("una", "share reef ada --right write --until 1d"));
    scene.run("una", "accept-loss");
    assert!(!scene.run("una", "project members reef").contains("ada"));
    scene.run("una", "share reef ada --until 1d");
    scene.run("una", "accept-loss");
    assert!(scene.run("una", "project members reef").contains("read   ada"));
}

/// NR5.
#[test]
fn w24_a_lost_handover_of_a_private_project_can_be_repeated() {
    let mut scene = Scene::with_eve();
    scene.run("una", "project create trial --private --no-recovery-key");
    scene.share_privately("eve", "write");
    scene.lose(&SPARES, |scene| {
        scene.share_privately("ada", "owner");
        scene.run("una", &format!("share trial {} --right write", scene.key_of("una")));
    });
    forget(&scene.0.path("ada"));
    scene.run("una", "accept-loss");
    fails(&mut scene.keel("una", "project confirm trial --yes"), 6, "repeat your `keel share");
    scene.run("una", &format!("share trial {} --right owner", scene.key_of("ada")));
    scene.run("una", "accept-loss");
    scene.run("ada", "project confirm trial --yes");
    scene.run("eve", "cp precious keel://trial/new");
    assert_eq!(scene.run("una", "cat keel://trial/new"), "precious");
    assert_eq!(scene.keel("una", "project set trial --keep-for 1y").output().unwrap().status.code(), Some(6));
}

/// NR1. The administrators are the way back for whoever has only a recovery key.
#[test]
fn w24_a_recovery_key_opens_an_unconfirmed_project_only_to_an_owner_whom_the_administrators_name() {
    let mut scene = Scene::with_eve();
    scene.run("una", "project create trial --recovery-key trial.recovery");
    scene.run("una", "cp precious keel://trial/old");
    succeeds(&mut scene.0.order(&["revoke", "una"]));
    scene.lose(&SPARES, |scene| _ = scene.run("eve", "project create lost"));
    forget(&scene.0.path("eve"));
    fails(&mut scene.keel("ada", "project recover trial.recovery"), 6, WAITS);
    succeeds(&mut scene.0.order(&["set-owner", "trial", "ada"]));
    scene.run("ada", "project recover trial.recovery");
    scene.run("ada", "project confirm trial --yes");
    scene.run("ada", "cp keel://trial/old keel://trial/new");
}

/// NR9.
#[test]
fn w24_the_administrators_do_not_confirm_a_project_that_is_restored_later() {
    let mut scene = Scene::new();
    scene.create("atoll");
    scene.create("reef");
    scene.run("una", "cp precious keel://reef/a");
    scene.run("una", "rm keel://reef/a");
    scene.call(async |una| una.remove_project("reef", History::Keep).await.unwrap());
    scene.lose(&SPARES, |scene| {
        scene.run("una", "project restore reef");
        scene.run("una", "unshare reef ada");
    });
    assert!(scene.run("una", "project restore reef").contains("keel project confirm reef"));
    scene.run("una", "cp precious keel://reef/new");
    fails(&mut scene.keel("ada", "cat keel://reef/new"), 6, WAITS);
    scene.run("una", "accept-loss");
    scene.run("una", "project confirm reef --yes");
    fails(&mut scene.keel("ada", "cat keel://reef/new"), 6, "may not read");

    // NF5. One that was confirmed when it was removed comes back so.
    scene.run("una", "cp precious keel://atoll/a");
    scene.run("una", "rm keel://atoll/a");
    scene.call(async |una| una.remove_project("atoll", History::Keep).await.unwrap());
    assert!(!scene.run("una", "project restore atoll").contains("keel project confirm"));
    scene.run("ada", "ls keel://atoll");
}
