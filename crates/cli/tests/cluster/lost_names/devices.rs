//! Rule W27: a person's devices, through the commands, and through a recovery that loses some.

use super::*;

impl Scene {
    /// Returns the new device's key.
    fn add_device(&self, inviter: &str, name: &str) -> String {
        self.run(inviter, "device invite");
        self.run(name, &format!("login --device {name} device.invite"));
        Profile::open(self.0.path(name)).unwrap().key().public().to_string()
    }
}

#[test]
fn w27_a_person_ends_her_lost_first_key_from_another_device_and_keeps_her_projects() {
    let scene = Scene::new();
    scene.create("reef");
    for line in ["cp precious keel://reef/a", "cp precious keel://reef/z"] {
        scene.run("una", line);
    }
    succeeds(&mut scene.0.order(&["split", "--at", "reef/m"]));
    scene.run("una", "project create trial --recovery-key trial.recovery");
    scene.run("una", "cp precious keel://trial/a");
    let desk = scene.add_device("una", "desk");
    fails(&mut scene.keel("thief", "login device.invite"), 2, "--device");
    assert!(
        scene.keel("thief", "login --device thief device.invite").output().unwrap().status.code() > Some(0)
    );
    assert!(Profile::begins_like_a_key(&fs::read(scene.0.path("device.invite")).unwrap()));
    assert_eq!(scene.keel("desk", "cat keel://trial/a").output().unwrap().status.code(), Some(6));

    let listed = scene.run("desk", "device ls");
    assert!(
        listed.contains("the first key") && listed.contains(&format!("{desk}  desk, added by")),
        "{listed}"
    );
    scene.run("desk", &format!("device rm {} --yes", &listed[..8]));
    for line in
        ["cat keel://reef/a", "cat keel://reef/z", "cat keel://trial/a", "device invite", "project create x"]
    {
        assert_eq!(scene.keel("una", line).output().unwrap().status.code(), Some(6), "{line}");
    }
    fails(&mut scene.keel("desk", "device rm desk --yes"), 2, "your last device");

    scene.run("desk", "cp precious keel://reef/z");
    assert!(scene.run("ada", "log keel://reef/z").contains(&format!("device {}", &desk[..8])));
    scene.run("desk", "unshare reef ada");
    fails(&mut scene.keel("ada", "cat keel://reef/z"), 6, "may not read");
    scene.run("ada", "project create atoll");
    scene.run("ada", &format!("share atoll {desk} --right write"));
    assert!(scene.run("ada", "project members atoll").contains("write  una"));

    scene.run("desk", "project recover trial.recovery");
    assert_eq!(scene.run("desk", "cat keel://trial/a"), "precious");
    assert!(!scene.run("desk", "project members trial").contains(&listed[..64]));
    scene.run("desk", "back-up-key desk.key");
    scene.run("again", "login --backup desk.key");
    for line in ["project create cay", "project create vault --private --no-recovery-key"] {
        scene.run("again", line);
    }
    scene.run("again", "cp precious keel://vault/a");

    // DV1.
    let ada = Profile::open(scene.0.path("ada")).unwrap().key().public().to_string();
    let tablet = scene.add_device("ada", "tablet");
    for key in [&ada, &tablet] {
        scene.run("again", &format!("share vault {key}"));
    }
    scene.run("again", &format!("unshare vault {ada}"));
    assert_eq!(scene.run("again", "project members vault").lines().count(), 1);

    // DV9.
    succeeds(&mut scene.0.order(&["set-owner", "reef", &tablet]));
    scene.run("ada", "cat keel://reef/z");
    succeeds(&mut scene.0.order(&["revoke", &tablet]));
    fails(&mut scene.keel("ada", "cat keel://reef/z"), 6, "may not read");
    assert!(scene.run("desk", "project members cay").contains(&listed[..64]));
}

#[test]
fn w27_accepting_a_loss_brings_back_a_lost_device_and_the_ends_that_it_made() {
    let mut scene = Scene::new();
    scene.create("reef");
    scene.run("una", "cp precious keel://reef/a");
    let first = scene.run("una", "device ls")[..64].to_owned();
    scene.add_device("una", "old");
    scene.fail(&SPARES, |scene| {
        scene.add_device("una", "desk");
        scene.run("desk", &format!("device rm {first} --yes"));
        scene.run("desk", "device rm old --yes");
        // PC17: a removal can be repeated by name.
        scene.run("desk", "device rm old --yes");
    });
    succeeds(&mut scene.recover(&[]));
    scene.run("desk", "accept-loss");
    for ended in ["una", "old"] {
        assert_eq!(scene.keel(ended, "cat keel://reef/a").output().unwrap().status.code(), Some(6));
    }
    assert!(scene.says("desk", "project confirm reef --yes", 0).contains("desk, added by"));
    assert_eq!(scene.run("desk", "device ls").lines().count(), 1);
}
