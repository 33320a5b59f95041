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

/// GS8a. A kill can come between the note of a request and its sending, or before the answer.
#[test]
fn a_sync_that_may_only_add_replaces_no_file_but_its_own_after_a_kill() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let guest = Shell::stranger(&cluster);
    owner.run(&format!("share keel://demo/raw {} --right add", guest.profile.key().public()));
    guest.script("mkdir a b; echo 0 > a/first; keel sync a keel://demo/raw");
    let lock = guest.script("ls \"$KEEL_HOME\"/syncs/*.lock");
    let note_as_sent = |name: &str, request: keel_proof::RequestId| {
        let note = keel_proof::encode(&(name, request, keel_net::now()));
        let file = std::path::Path::new(lock.trim()).with_extension("sent");
        std::fs::write(file, [&b"keel sync requests 2\n"[..], &note].concat()).unwrap();
    };
    guest.script("echo b | tee b/log > b/own; keel sync b keel://demo/raw");

    let request = owner.json("stat keel://demo/raw/own", "request")[0].as_str().unwrap().parse().unwrap();
    note_as_sent("own", keel_proof::RequestId(request));
    guest.script("echo a > a/own; keel sync a keel://demo/raw");
    assert_eq!(owner.run("cat keel://demo/raw/own"), "a\n");

    // GV3: that save has applied, and the file has gone back to its recorded bytes.
    guest.script("echo open | keel cp - keel://demo/raw/first");
    let request = owner.json("stat keel://demo/raw/first", "request")[0].as_str().unwrap().parse().unwrap();
    note_as_sent("first", keel_proof::RequestId(request));
    guest.run("sync a keel://demo/raw");
    assert_eq!(owner.run("cat keel://demo/raw/first"), "0\n");
    assert_eq!(guest.run("sync a keel://demo/raw"), "nothing to do: 2 files are the same\n");

    note_as_sent("log", keel_proof::RequestId(keel_net::entropy()));
    guest.script("echo a > a/log");
    guest.fails("sync a keel://demo/raw", 4, "conflict");
    assert_eq!(owner.run("cat keel://demo/raw/log"), "b\n");
}

/// GV1. Without `done`, the database is the only job of its pass.
#[test]
fn whoever_may_only_add_empties_the_log_that_her_database_has_lost() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let guest = Shell::stranger(&cluster);
    owner.run(&format!("share keel://demo/raw {} --right add", guest.profile.key().public()));
    let write = "db() { printf 'SQLite format 3\\000%0496d' $1 > r.db; }";
    for (folder, send) in [
        ("synced", "keel sync . keel://demo/raw/synced"),
        ("copied", "keel cp -r ../copied keel://demo/raw/copied --yes"),
        ("split", "keel sync . keel://demo/raw/split"),
        ("alone", "keel cp r.db* keel://demo/raw/alone/"),
    ] {
        let step = |change: &str| {
            guest.script(&format!("{write}; mkdir -p {folder}; cd {folder}; {change}; {send}"))
        };
        let stored = |name: &str| owner.run(&format!("cat keel://demo/raw/{folder}/{name}"));
        if folder == "split" {
            owner.run("admin split --at demo/raw/split/r.db-shm --yes");
        }
        step("db 1; echo one > r.db-wal");
        step("db 2; rm r.db-wal");
        assert!(stored("r.db").ends_with('2'));
        assert_eq!(stored("r.db-wal"), "", "{folder}");
        step("db 3; echo three | tee r.db-wal > r.db-journal");
        assert_eq!(stored("r.db-wal"), "three\n");
        step("rm r.db-journal");
        assert_eq!(stored("r.db-journal"), "", "{folder}");
        step("db 4; rm r.db-wal; touch done");
        assert!(stored("r.db").ends_with('4'));
        assert_eq!(stored("r.db-wal"), "", "{folder}");
    }
    assert_eq!(guest.run("sync synced keel://demo/raw/synced"), "nothing to do: 2 files are the same\n");

    // Neither another's log nor an excluded one is emptied, and so the database stays.
    owner.script("echo theirs | keel cp - keel://demo/raw/synced/r.db-wal");
    guest.script(&format!("{write}; cd synced; db 5"));
    guest.fails("sync synced keel://demo/raw/synced", 4, "conflict");
    guest.fails("sync --exclude r.db-wal synced keel://demo/raw/synced", 4, "go together");
    guest.fails("cp synced/r.db keel://demo/raw/synced/", 6, "");
    guest.script("! keel cp - keel://demo/raw/synced/r.db < synced/r.db");
    assert!(owner.run("cat keel://demo/raw/synced/r.db").ends_with('4'));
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
