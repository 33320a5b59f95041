//! Every command agrees on which versions of a file are kept, and on which was current last.

use keel_client::{Error, Recency};
use keel_proof::snapshot::TakeSnapshot;
use keel_proof::{Era, Key, Op};
use rustix::process::Signal;

use crate::harness::{Cluster, PATIENCE, eventually, succeeds};
use crate::projects::Shell;
use crate::s3::Gateway;
use crate::site_by_site::Installation;

#[test]
fn a_restore_brings_back_the_version_that_was_current_last() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let versioning =
        |status| format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
    for (line, body) in [
        ("PUT /demo?versioning=", &*versioning("Enabled")),
        ("PUT /demo/d/f", "good"),
        ("PUT /demo?versioning=", &versioning("Suspended")),
        ("PUT /demo/d/f", "bad-1"),
        ("PUT /demo/d/f", "bad-2"),
        ("DELETE /demo/d/f?versionId=null", ""),
    ] {
        assert!(gateway.status(line, &[], body) < 300, "{line}");
    }
    shell.run("rm keel://demo/d/f");
    assert_eq!(shell.json("ls --deleted keel://demo/d/", "last_kept"), [1]);
    shell.run("restore keel://demo/d/f");
    assert_eq!(shell.run("cat keel://demo/d/f"), "good");
}

#[tokio::test(flavor = "multi_thread")]
async fn n7_a_snapshot_whose_command_was_cut_short_is_incomplete_wherever_it_shows() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo 1 | keel cp - keel://demo/z; keel admin split --at demo/m --yes; keel snapshot create demo whole");
    let user = shell.profile.connect().unwrap();
    let project = user.project("demo", Recency::Fresh).await.unwrap().id;
    let take = TakeSnapshot { name: "cut".into(), eras: vec![(String::new(), Era(0))] };
    let update = user.prepare(Key::new(project, ""), Op::TakeSnapshot(take.into())).unwrap();
    user.await_decision(project, &user.submit(&update).await.unwrap()).await.unwrap();

    assert_eq!(shell.json("snapshot ls demo", "whole"), [true, false]);
    assert_eq!(shell.json("snapshot ls demo", "one_instant"), [true.into(), serde_json::Value::Null]);
    assert_eq!(shell.run("cat keel://demo@whole/z"), "1\n");
    for line in ["cat keel://demo@cut/z", "ls keel://demo@cut", "certificate export keel://demo@cut cert"] {
        shell.fails(line, 3, "cut short");
    }
    shell.fails("cat keel://demo@cut/hello.txt", 3, "cut short");
    shell.fails("snapshot create demo cut", 4, "incomplete");
    shell.run("snapshot rm demo cut");
}

#[test]
fn every_command_finds_a_version_that_only_a_snapshot_keeps() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project set demo --keep-versions 0 --yes; echo precious | keel cp - keel://demo/d/f
         keel snapshot create demo paper; keel rm --yes keel://demo/d/f",
    );
    assert_eq!(shell.json("ls --deleted keel://demo/d/", "last_kept"), [1]);
    shell.script("keel project set demo --keep-versions 1; keel restore -r keel://demo/d");
    assert_eq!(shell.run("cat keel://demo/d/f"), "precious\n");
    shell.script("echo later | keel cp - keel://demo/d/f");
    assert_eq!(shell.json("log keel://demo/d/f", "version"), [4, 3, 1]);
}

#[test]
fn n8_the_name_of_a_project_that_has_had_a_snapshot_goes_to_no_other() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script(
        "for name in survey other; do
           keel project create $name; echo 1 | keel cp - keel://$name/a; keel rm keel://$name/a
         done
         keel snapshot create survey paper; keel snapshot rm survey paper",
    );
    crate::closed::close(&shell, &["survey", "other"]);
    shell.fails("project restore other --as survey", 4, "had snapshots");
    shell.script(
        "keel project restore survey; keel project create survey; keel project rm --erase-history survey",
    );
    shell.fails("project create survey", 4, "had snapshots");
    assert_eq!(gateway.status("PUT /survey", &[], ""), 409);
    shell.run("project create other");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_fresh_header_vouches_for_a_snapshot_that_has_been_removed_since_it_was_read() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("snapshot create demo paper");
    let user = shell.profile.connect().unwrap().with_patience(PATIENCE);
    let (reader, project) = user.open_project("demo@paper", Recency::Fresh).await.unwrap();
    let file = Key::new(project.id, "hello.txt");
    reader.fresh_evidence(&file).await.unwrap();
    shell.run("snapshot rm demo paper");
    assert!(matches!(reader.fresh_evidence(&file).await, Err(Error::SnapshotMissing(_))));
}

#[test]
fn a_profile_that_has_not_used_a_project_reads_its_snapshot_with_no_quorum() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    let run = |cluster: &Installation, person, line: &str| {
        succeeds(&mut cluster.keel(person, &Vec::from_iter(line.split(' '))))
    };
    for line in ["login una.invite", "back-up-key una.key"] {
        run(&cluster, "una", line);
    }
    run(&cluster, "away", "login --backup una.key");
    for line in ["project create survey", "cp cluster.toml keel://survey/a", "snapshot create survey paper"] {
        run(&cluster, "una", line);
    }
    // Of any two members, one signs this later save, and so has the snapshot.
    run(&cluster, "una", "cp cluster.toml keel://survey/b");
    cluster.await_all_well();
    ["c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    assert_eq!(run(&cluster, "away", "ls keel://survey@paper --timeout 60"), "a\n");
}

#[test]
fn a_secondary_that_lags_does_not_hide_a_snapshot_while_there_is_no_quorum() {
    let mut cluster = Installation::running();
    cluster.prepare("a-s", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("a-s");
    succeeds(&mut cluster.order(&["invite", "una"]));
    let run = |cluster: &Installation, person, line: &str| {
        succeeds(&mut cluster.keel(person, &Vec::from_iter(line.split(' '))))
    };
    for line in ["login una.invite", "back-up-key una.key", "project create p", "cp cluster.toml keel://p/a"]
    {
        run(&cluster, "una", line);
    }
    let height = |cluster: &Installation, name| {
        let metrics = cluster.get(name, "/metrics");
        metrics.lines().find_map(|it| it.strip_prefix("keel_ring_height{ring=\"1\"} ")?.parse::<u64>().ok())
    };
    let saved = height(&cluster, "a-1");
    eventually("the secondary has the project", || height(&cluster, "a-s") > saved);
    cluster.stop("a-s", Signal::TERM);
    // The secondary cannot catch up from a member whose address it does not know.
    cluster.readdress("b-1");
    cluster.stop("b-1", Signal::TERM);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("b-1");
    run(&cluster, "away", "login --backup una.key");
    run(&cluster, "away", "login keel-servers/b-1/founding.keel");
    run(&cluster, "una", "snapshot create p paper");
    let taken = ["a-1", "c-1", "d-1"].map(|name| height(&cluster, name)).into_iter().max().flatten();
    eventually("the member has the snapshot", || height(&cluster, "b-1") > taken);
    ["a-1", "c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("a-s");
    eventually("the secondary serves what it has", || height(&cluster, "a-s") > saved);
    assert_eq!(run(&cluster, "away", "ls keel://p@paper --timeout 60"), "a\n");
    assert!(height(&cluster, "a-s") < taken);
}

#[test]
fn s3_finds_a_version_that_only_a_snapshot_keeps_below_a_marker() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert_eq!(gateway.status("PUT /demo?versioning=", &[], enabled), 200);
    shell.script("keel project set demo --keep-versions 0 --yes; echo precious | keel cp - keel://demo/f");
    // The second snapshot keeps the restoration too.
    for marker in [2, 4] {
        shell.script(&format!("keel snapshot create demo s{marker}; keel rm --yes keel://demo/f"));
        assert_eq!(gateway.status(&format!("DELETE /demo/f?versionId={marker}"), &[], ""), 204);
        assert_eq!(shell.run("cat keel://demo/f"), "precious\n");
    }
}
