//! Groups and their managers, and the administrators' quotas.

use keel_client::{Error, Profile, Recency};
use keel_proof::group::{Group, Membership};
use keel_proof::{Key, Op, ProjectId, Right};
use rustix::process::Signal;

use crate::harness::{Cluster, PATIENCE, eventually, succeeds};
use crate::projects::Shell;
use crate::site_by_site::Installation;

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
    assert!(shell.run("unshare demo ada@lab").contains("may still write"));
    run("ada cat keel://demo/z; vera group remove lab ada@lab");
    for path in ["hello.txt", "z"] {
        assert!(fails(&format!("ada cat keel://demo/{path}")).contains("may not read"));
    }
}

/// Every program shares through the library, so that is where the rule is.
#[tokio::test(flavor = "multi_thread")]
async fn no_program_makes_a_group_an_owner() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let (user, lab) = (cluster.profile().connect().unwrap().with_patience(PATIENCE), Group::key_of("lab"));
    shell.run(&format!("admin group lab --manager {} --yes", user.key()));
    let project = user.client().project("demo").await.unwrap().id;
    let shared = user.share(project, vec![(lab, Some(Right::Own))]).await;
    assert!(shared.is_err_and(|error| error.to_string().contains("only a person")));
    user.share(project, vec![(lab, Some(Right::Write))]).await.unwrap().saved().unwrap();
    assert!(user.share(project, vec![(user.key(), None)]).await.unwrap().saved().is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_person_but_no_group_is_made_an_owner_while_the_catalog_has_no_quorum() {
    let cluster = Cluster::start();
    let (shell, colleague) = (Shell::new(&cluster), Shell::stranger(&cluster).profile.key().public());
    shell.run(&format!("admin group lab --manager {} --yes", shell.profile.key().public()));
    let user = shell.profile.connect().unwrap().with_patience(PATIENCE);
    let project = user.client().project("demo").await.unwrap().id;
    // The demo project's ring has no member in Tokyo, so it keeps its quorum.
    cluster.kill(&["tokyo-primary", "miami-primary", "seattle-primary"]);
    user.share(project, vec![(colleague, Some(Right::Own))]).await.unwrap().saved().unwrap();
    let shared = user.share(project, vec![(Group::key_of("lab"), Some(Right::Own))]).await;
    assert!(shared.is_err_and(|error| error.to_string().contains("only a person")));
}

#[tokio::test(flavor = "multi_thread")]
async fn dismissing_a_manager_shuts_out_whoever_the_manager_removed_in_the_catalog_alone() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let run = |script: &str| shell.script(&format!("{PEOPLE} {script}"));
    run("keel admin invite vera --yes; vera login vera.invite; keel admin group lab --manager vera --yes");
    run("keel share demo @lab; vera group add lab vera");
    let vera = Profile::open(shell.path("vera")).unwrap().connect().unwrap();
    let left = Op::SetMember(Membership { group: Group::key_of("lab"), user: vera.key(), is_member: false });
    vera.submit(&vera.prepare(Key::new(ProjectId::CATALOG, ""), left).unwrap())
        .await
        .unwrap()
        .saved()
        .unwrap();
    assert_eq!(run("keel group members lab"), "");

    shell.run("admin group lab --dismiss vera --yes");
    assert!(run("if vera ls keel://demo 2>&1; then exit 1; fi").contains("may not read"));
}

#[test]
fn a_ring_that_had_no_quorum_when_it_was_founded_learns_the_memberships_from_the_next_add() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.order(&["group", "lab", "--manager", "una", "--invitations", "1"]));
    succeeds(&mut cluster.keel("una", &["group", "invite", "lab", "ada"]));
    succeeds(&mut cluster.keel("ada", &["login", "ada@lab.invite"]));

    // With seven sites there are rings of seven, which have no quorum until the new servers start.
    let newcomers = ["e-1", "f-1", "g-1"];
    cluster.sites.extend(["e", "f", "g"]);
    newcomers.iter().for_each(|name| cluster.prepare(name, &[]));
    eventually("the new rings are founded, and do not answer", || {
        let output = cluster.order(&["add", "cluster.toml", "--timeout", "2"]).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("a new ring has not learnt")
    });
    // The requests that the founders still hold must not do the next run's job.
    let founders = ["a-1", "b-1", "c-1", "d-1"];
    founders.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    founders.iter().for_each(|name| cluster.start(name));
    newcomers.iter().for_each(|name| cluster.install(name));
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));

    succeeds(&mut cluster.keel("una", &["project", "create", "new", "--home", "e", "--faults", "2"]));
    succeeds(&mut cluster.keel("una", &["share", "new", "@lab"]));
    succeeds(&mut cluster.keel("ada", &["ls", "keel://new"]));
}

/// AD8.
#[test]
fn a_new_project_survives_as_many_faults_as_the_cluster_now_allows() {
    let mut cluster = Installation::running();
    for user in ["una", "vera"] {
        succeeds(&mut cluster.order(&["invite", user]));
        succeeds(&mut cluster.keel(user, &["login", &format!("{user}.invite")]));
    }
    let create =
        |cluster: &Installation, name| succeeds(&mut cluster.keel("una", &["project", "create", name]));
    assert!(create(&cluster, "old").contains("f = 1"));

    let newcomers = ["e-1", "f-1", "g-1"];
    cluster.sites.extend(["e", "f", "g"]);
    newcomers.iter().for_each(|name| cluster.prepare(name, &[]));
    eventually("the new servers' files are written", || {
        cluster.order(&["add", "cluster.toml", "--timeout", "2"]).output().unwrap();
        cluster.path("keel-servers/g-1/founding.keel").exists()
    });
    newcomers.iter().for_each(|name| cluster.install(name));
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));

    assert!(create(&cluster, "new").contains("f = 2"));
    // To run it again is harmless.
    assert!(create(&cluster, "old").contains("f = 1"));
    let checked = cluster.keel("vera", &["doctor"]).output().unwrap().stdout;
    assert!(String::from_utf8(checked).unwrap().contains("g-1"));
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
    // The cap has room for one more copy, though neither ring's share has.
    owner.run("cp small keel://demo/a");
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

#[test]
fn invitations_are_listed_and_withdrawn_and_none_is_left_over() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let run = |script: &str| shell.script(&format!("{PEOPLE} {script}"));
    let fails = |script: &str| run(&format!("if {script} 2>&1; then exit 1; fi"));
    run("keel admin invite vera --out spare --yes; keel admin invite vera --yes; vera login vera.invite");
    run("keel admin group lab --manager vera --invitations 3 --yes; keel admin invite una --yes");
    run("for name in ada bob cy; do vera group invite lab $name; done");
    assert!(fails("vera login una.invite").contains("still unused"));
    assert_eq!(shell.json("group members lab", "name"), ["ada@lab", "bob@lab", "cy@lab"]);
    assert!(shell.json("admin users", "name").contains(&"una".into()));

    run("vera group remove lab ada@lab; keel admin revoke bob@lab --yes; keel admin revoke una --yes");
    assert_eq!(shell.json("group members lab", "name"), ["cy@lab"]);
    assert!(!shell.json("admin users", "name").contains(&"una".into()));
    run("keel admin revoke vera --yes");
    for file in ["spare", "una.invite", "ada@lab.invite", "bob@lab.invite"] {
        assert!(fails(&format!("ada login {file}")).contains("withdrawn or replaced"), "{file}");
    }
    run("keel admin invite vera --yes; ada login vera.invite");
}

#[test]
fn no_command_says_that_it_took_a_right_from_someone_who_never_had_it() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let run = |script: &str| shell.script(&format!("{PEOPLE} {script}"));
    let me = shell.profile.key().public();
    run(&format!("keel admin group lab --manager {me} --invitations 1 --yes; keel group invite lab ada"));
    run("keel admin invite ada --yes; vera login ada.invite");
    shell.fails("group remove lab ada", 3, "if you mean ada@lab");
    run("ada login ada@lab.invite; keel share demo @lab");
    shell.fails("unshare demo ada", 3, "if you mean ada@lab");
    run("keel share demo ada@lab");
    shell.fails("unshare demo ada@lab --added-keys remove", 2, "only a private project");
    for line in ["group remove lab ada", "unshare demo ada"] {
        shell.fails(line, 3, "if you mean ada@lab");
        assert!(shell.run(&format!("{line}@lab")).contains("no longer"));
        assert!(!shell.run(&format!("{line}@lab")).contains("no longer"));
    }
    shell.fails(&format!("group remove lab {me}"), 3, "nobody was removed");

    shell.fails(&format!("admin group labs --dismiss {me} --yes"), 3, "no group named");
    shell.fails("admin group lab --dismiss ada --yes", 3, "not a manager");
    (0..2).for_each(|_| _ = shell.run(&format!("admin group lab --dismiss {me} --yes")));
}
