//! Groups and their managers, and the administrators' quotas.

use keel_client::{Error, Recency};

use crate::harness::Cluster;
use crate::projects::Shell;

/// Gives a script the commands `vera` and `ada`, each of which runs `keel` from a profile of its own.
const PEOPLE: &str = r#"vera() { KEEL_HOME=$PWD/vera keel "$@"; }; ada() { KEEL_HOME=$PWD/ada keel "$@"; };"#;

#[test]
fn a_managers_invitee_uses_every_ring_of_the_groups_project_until_removed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let run = |script: &str| shell.script(&format!("{PEOPLE} {script}"));
    let fails = |script: &str| run(&format!("if {script} 2>&1; then exit 1; fi"));
    run("keel admin invite vera --yes; vera login vera.invite; keel admin split --at demo/m --yes");
    shell.run("admin group lab --manager vera --invitations 1 --yes");
    shell.fails("share demo @lab --right owner", 2, "only a person");
    shell.fails("group add lab vera", 6, "not a manager");
    shell.run("share demo @lab --right write");
    run("vera group invite lab ada; ada login ada@lab.invite; echo hi | ada cp - keel://demo/z");
    assert!(fails("vera group invite lab bob").contains("no invitations left"));
    assert_eq!(shell.json("log keel://demo/z", "author_name"), ["ada@lab"]);
    assert_eq!(shell.json("group members lab", "name"), ["ada@lab"]);
    assert_eq!(shell.json("project members demo", "name")[1], "@lab");

    // This copies her own right to the second ring, and must not copy the group's in its place.
    shell.run("unshare demo ada@lab");
    run("ada cat keel://demo/z; vera group remove lab ada@lab");
    for path in ["hello.txt", "z"] {
        assert!(fails(&format!("ada cat keel://demo/{path}")).contains("may not read"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn administrators_see_the_size_of_a_project_that_they_cannot_read_and_cap_it() {
    let cluster = Cluster::start();
    let (administrator, owner) = (Shell::new(&cluster), Shell::stranger(&cluster));
    administrator.run(&format!("share demo {} --right owner", owner.profile.key().public()));
    administrator.run("admin split --at demo/m --yes");
    owner.run(&format!("unshare demo {}", administrator.profile.key().public()));
    owner.write("small", [0; 4000]);
    owner.run("cp small keel://demo/z");
    assert_eq!(
        administrator.json("admin projects", "live_bytes"),
        owner.json("project show demo", "live_bytes")
    );
    administrator.fails("ls keel://demo", 6, "may not read");
    owner.fails("admin projects", 2, "an administrator's key");

    administrator.run("admin set-quota demo 10kB --yes");
    assert!(owner.run("project set demo --quota 1GB").contains("the administrators allow 10.0 kB"));
    ["a", "z"].iter().for_each(|path| owner.fails(&format!("cp small keel://demo/{path}"), 6, "quota"));
    administrator.run("admin set-quota demo unlimited --yes");
    owner.run("cp small keel://demo/z");
    owner.run(&format!("share demo {} --right owner", administrator.profile.key().public()));
    administrator.run(&format!("unshare demo {}", owner.profile.key().public()));
    let stranger = owner.profile.connect().unwrap();
    let project = stranger.client().project("demo").await.unwrap().id;
    assert!(matches!(stranger.ledger(project, Recency::Fresh).await, Err(Error::Denied)));
}

#[test]
fn the_runbooks_commands_for_groups_and_quotas_work_when_pasted() {
    assert!(crate::lost_keys::rehearse("Groups and quotas").contains("hello.txt"));
}
