//! `keel publish`: readers see all of the old files or all of the new.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use keel_client::{Error, Recency};
use keel_proof::limits::PUBLISHED_CHANGES;
use keel_proof::{Condition, Key, Refusal};

use crate::harness::{Cluster, Process, RING, eventually};
use crate::projects::Shell;

/// More than a page of a listing.
const FILES: usize = 1200;

/// Release `n` has files of `n` bytes, and shares most names with the others.
fn write_release(shell: &Shell, release: usize) {
    (0..FILES).for_each(|n| shell.write(&format!("r{release}/{}", n + 100 * release), "x".repeat(release)));
}

/// The release that a listing shows.
fn listed_release(shell: &Shell) -> u64 {
    let sizes = shell.json("ls keel://demo/d/ --site tokyo", "size");
    let releases = BTreeSet::from_iter(sizes.iter().map(|size| size.as_u64().unwrap()));
    assert!(sizes.len() == FILES && releases.len() == 1, "{} files of {releases:?}", sizes.len());
    sizes[0].as_u64().unwrap()
}

#[test]
fn no_listing_is_mixed_while_publishers_race_or_are_killed() {
    let cluster = Cluster::start();
    let (shell, reader, is_done) = (Shell::new(&cluster), Shell::elsewhere(&cluster), AtomicBool::new(false));
    (1..=4).for_each(|release| write_release(&shell, release));
    shell.run("publish r1 keel://demo/d");
    thread::scope(|threads| {
        threads.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                listed_release(&reader);
            }
        });
        let publishers = threads.spawn(|| {
            let bytes = || shell.json("project show demo", "live_bytes");
            let (before, killed) =
                (bytes(), Process(shell.command("publish r4 keel://demo/d").spawn().unwrap()));
            eventually("something is staged", || bytes() != before);
            drop(killed);
            let shell = &shell;
            let race =
                |line| threads.spawn(move || shell.command(line).output().unwrap().status.code().unwrap());
            let codes = ["publish r2 keel://demo/d", "publish r3 keel://demo/d"]
                .map(race)
                .map(|it| it.join().unwrap());
            assert!(
                matches!((codes, listed_release(shell)), ([0, 4], 2) | ([4, 0], 3) | ([0, 0], 2 | 3)),
                "{codes:?}"
            );
        });
        let result = publishers.join();
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    shell.script("keel publish r4 keel://demo/d; keel cp -r keel://demo/d copy; diff -r r4 copy; rm r4/400; echo > r4/401");
    assert_eq!(
        shell.run("publish r4 keel://demo/d"),
        "published keel://demo/d/: 1 saved, 1 deleted, 1198 unchanged\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publication_survives_a_crash_and_of_two_only_one_wins() {
    let mut cluster = Cluster::start();
    Shell::new(&cluster).run("project create secret --private --no-recovery-key");
    let (user, large) = (cluster.profile().connect().unwrap(), "large ".repeat(400_000));
    let project = user.project("secret", Recency::Fresh).await.unwrap().id;
    let mut publications = Vec::new();
    for (folder, path) in [("d/", "d/a"), ("", "d/b")] {
        let publication = user.begin_publication(&Key::new(project, folder)).await.unwrap();
        let staged = publication
            .stager()
            .save(&Key::new(project, path), large.clone().into(), Condition::Always)
            .await;
        staged.unwrap().saved().unwrap();
        publications.push(publication);
    }
    cluster.crash_and_resume();
    let shell = Shell::new(&cluster);
    assert_eq!(shell.run("ls -r keel://secret"), "");
    publications[0].publish(1).await.unwrap();
    assert!(matches!(publications[1].publish(1).await, Err(Error::Refused(Refusal::Overtaken))));
    assert!(shell.run("ls -r keel://secret") == "d/a\n" && shell.run("cat keel://secret/d/a") == large);
}

#[test]
fn what_cannot_be_published_whole_changes_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!(
        "mkdir old new empty many odd; echo 1 | tee old/a > old/z; echo two | tee new/a odd/a > new/z; mkfifo odd/pipe
        (cd many; seq {PUBLISHED_CHANGES} | xargs touch); keel publish old keel://demo/d"
    ));
    let usage = || shell.json("project show demo", "live_bytes").remove(0).as_u64().unwrap();
    let before = usage();
    shell.fails("publish many keel://demo/d", 2, "keel snapshot create keel://demo NAME");
    shell.fails("publish empty keel://demo/d", 2, "add --yes");
    shell.fails("publish mistyped keel://demo/d", 2, "no local folder");
    shell.fails("publish odd keel://demo/d", 1, "nothing was published");
    shell.run(&format!("project set demo --quota {}B", before + 6));
    shell.fails("publish new keel://demo/d", 6, "quota");
    assert_eq!(usage(), before);
    shell.run("project set demo --quota unlimited --keep-versions 0 --yes");
    shell.fails("publish new keel://demo/d", 2, "cannot be undone");
    shell.run("admin split --at demo/d/m --yes");
    shell.fails("publish --yes new keel://demo/d", 2, "have readers use keel://demo@NAME/d");
    assert_eq!(shell.run("diff old keel://demo/d"), "");
    shell.script("keel publish new keel://demo/e; keel publish --yes --exclude z old keel://demo/e");
    assert_eq!(shell.run("cat keel://demo/e/a keel://demo/e/z"), "1\ntwo\n");
}

#[test]
fn no_file_replaces_a_folder_that_holds_something_excluded() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    ["r1/sub/a", "r1/sub/run.log", "r2/sub"].into_iter().for_each(|name| shell.write(name, "x"));
    shell.run("publish r1 keel://demo/d");
    shell.fails("publish r2 keel://demo/d --exclude *.log --yes", 2, "both a file and a folder");
    shell.run("cp -r keel://demo/d back");
    shell.run("publish r2 keel://demo/d --yes");
}

/// `keel outcome` would say of such a request that it took effect, though the command has not.
#[test]
fn a_step_that_only_prepares_a_change_is_not_offered_as_its_request() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir r; echo 1 > r/a; keel publish r keel://demo/r; echo 2 > r/a");
    cluster.kill(&RING[1..]);
    let failure_of = |line: &str| {
        let said = shell.command(&format!("{line} --json --timeout 5")).output().unwrap().stderr;
        serde_json::from_str::<serde_json::Value>(str::from_utf8(&said).unwrap().lines().last().unwrap())
            .unwrap()
    };
    let failure = failure_of("publish r keel://demo/r");
    assert!(failure["code"] == 5 && failure["request"].is_null(), "{failure}");
    assert!(failure["error"].as_str().unwrap().contains("nothing was published"), "{failure}");
}

#[test]
fn a_project_that_is_not_found_is_no_proof_that_an_update_never_applied() {
    let cluster = Cluster::start();
    let request = format!("{}@1@0", "0".repeat(2 * size_of::<keel_proof::RequestId>()));
    Shell::new(&cluster).fails(&format!("outcome keel://dmeo/a {request}"), 2, "no project named");
}

#[test]
fn a_publication_removes_a_file_from_a_private_project() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create secret --private --no-recovery-key; mkdir d; echo 1 > d/a; echo 2 > d/b
         keel publish d keel://secret/d --yes; rm d/b; keel publish d keel://secret/d --yes",
    );
    assert_eq!(shell.run("ls keel://secret/d/"), "d/a\n");
}
