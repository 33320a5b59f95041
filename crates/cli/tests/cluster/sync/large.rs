//! A sync of a large folder with little to do looks only at what has changed, and a guest's at nothing in Keel.

use super::watching::{in_keel, stop, watch};
use crate::harness::{Cluster, KEEL, eventually, succeeds};
use crate::projects::Shell;

/// Enough for a bookmark. A sync trusts their stamps only after a few seconds.
const MAKE: &str =
    "for d in 1 2 3 4; do mkdir -p a/$d/in; (cd a/$d; seq 300 | split -l 1 -d -a 3); done; sleep 3.5";

fn bookmarks(shell: &Shell) -> usize {
    shell.script("ls \"$KEEL_HOME\"/syncs | grep bookmark > bookmarks || true");
    super::text(shell, "bookmarks").lines().count()
}

#[test]
fn a_sync_that_asks_the_feed_does_what_one_that_lists_all_would() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(MAKE);
    let (up, down) = ("sync --delete a keel://demo/d", "sync --delete keel://demo/d b");
    shell.script(&format!("keel {up}; keel {down}"));
    for change in [
        "echo new > a/1/new; echo other > a/2/x000; chmod 600 a/2/x001; rm a/3/x000",
        "mv a/1/x001 a/2/in/; rmdir a/3/in; chmod 700 a/4; ln -s x000 a/4/link",
        "rm a/1/new; mkdir a/1/new; touch a/1/new/file; rm -r a/2/in; echo file > a/2/in",
        "rm -r b/1/new b/4/x007",
        "keel admin split --at demo/d/3 --yes; echo a > a/1/x002; echo b > a/4/x002",
    ] {
        assert_eq!(bookmarks(&shell), 2, "before {change}");
        shell.script(&format!("{change}; keel {up}; keel {down}; diff -r --no-dereference a b"));
        shell.script("keel verify -r keel://demo/d --local a; keel verify -r keel://demo/d --local b");
    }
    shell.script("find a ! -type d | wc -l > count");
    let same = format!("nothing to do: {} files are the same\n", super::text(&shell, "count").trim());
    assert_eq!([shell.run(up), shell.run(down)], [same.clone(), same]);

    // What one sync passes over is still known to the next.
    shell.script("echo late | keel cp - keel://demo/d/1/late; keel rm keel://demo/d/1/x003");
    shell.script("keel sync --exclude late keel://demo/d b; keel sync --exclude late keel://demo/d b");
    shell.script(&format!(
        "test -e b/1/x003; test ! -e b/1/late; keel {down}; test -e b/1/late; test ! -e b/1/x003"
    ));
    shell.fails(up, 4, "no sync has copied it");
    shell.script(&format!("rm -r b; keel {down}; keel verify -r keel://demo/d --local b"));
}

#[test]
fn u5_a_copy_that_replaces_nothing_saves_no_part_over_a_quota() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create small; keel project set small --quota 1MB; echo 1 | keel cp - keel://small/d/other");
    shell.script("mkdir job; for n in 1 2 3 4 5 6 7 8; do head -c 200000 /dev/urandom > job/$n; done");
    shell.fails("cp -r job/ keel://small/d/", 6, "over its quota");
    assert_eq!(shell.run("ls -r keel://small"), "d/other\n");
}

#[test]
fn whoever_may_only_add_syncs_by_her_record() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let guest = Shell::stranger(&cluster);
    let key = guest.profile.key().public();
    owner.script("mkdir -p theirs/run; echo theirs > theirs/run/taken; keel cp -r theirs keel://demo/raw");
    owner.run(&format!("share keel://demo/raw {key} --right add"));
    guest.script("mkdir -p a/run; echo 1 > a/run/one; head -c 3000000 /dev/urandom > a/large");
    guest.script("keel sync a keel://demo/raw; echo 2 > a/run/one; keel sync a keel://demo/raw");
    assert_eq!(guest.run("sync a keel://demo/raw"), "nothing to do: 2 files are the same\n");
    assert_eq!(owner.run("cat keel://demo/raw/run/one"), "2\n");
    guest.fails("sync --delete a keel://demo/raw", 6, "");

    guest.script("mkdir -p c/run; echo 3 | tee c/run/three > c/four; keel cp -r c keel://demo/raw");
    let up = watch(&guest, "up", "a keel://demo/raw");
    guest.script("echo 5 > a/run/five; touch a/done");
    eventually("the sign is saved", || in_keel(&owner, "raw/done").is_some());
    assert_eq!(stop(up), Some(0));
    guest.script("echo mine > a/run/taken; touch a/finished");
    guest.fails("sync a keel://demo/raw", 4, "held back");
    // GS8: the ring would let her replace this one, which another of her folders has sent.
    guest.script("mkdir other; echo rival > other/four");
    for _ in 0..2 {
        guest.fails("sync other keel://demo/raw", 4, "conflict");
    }
    assert_eq!(owner.run("cat keel://demo/raw/four"), "3\n");
    let all = "raw/done raw/four raw/large raw/run/five raw/run/one raw/run/taken raw/run/three";
    assert_eq!(Vec::from_iter(owner.run("ls -r keel://demo/raw").lines()).join(" "), all);
    assert_eq!(owner.run("cat keel://demo/raw/run/taken"), "theirs\n");

    // LK7: what an owner has moved away is saved as new, once it changes.
    owner.run("mv keel://demo/raw/run/one keel://demo/archived");
    guest.script("rm a/run/taken; echo 6 > a/run/one; keel sync a keel://demo/raw");
    assert_eq!(owner.run("cat keel://demo/raw/run/one"), "6\n");
}

// Known issue GS9.
#[test]
#[should_panic(expected = "her uploads have stopped")]
fn an_instrument_goes_on_after_a_quiet_day() {
    let folder = tempfile::tempdir().unwrap();
    let on_day = |offset: &str, script: &str| {
        let mut demo = std::process::Command::new("faketime");
        demo.args(["-m", "-f", offset, KEEL, "demo", "--dir", "demo", "--", "sh", "-ec", script]);
        demo.envs([("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("NO_FAKE_STAT", "1"), ("K", KEEL)]);
        succeeds(demo.current_dir(folder.path()))
    };
    let sync = "KEEL_HOME=scope $K sync out keel://demo/raw/";
    let friday = format!(
        "$K admin invite scope --yes; KEEL_HOME=scope $K login scope.invite
         $K share keel://demo/raw/ scope --right add; mkdir out; echo friday > out/log; {sync}"
    );
    on_day("+0d", &friday);
    let monday =
        format!("echo monday >> out/log; echo 2 > out/run; {sync} || true; $K ls keel://demo/raw/ > all");
    on_day("+3d", &monday);
    assert!(
        std::fs::read_to_string(folder.path().join("all")).unwrap().contains("run"),
        "her uploads have stopped"
    );
}
