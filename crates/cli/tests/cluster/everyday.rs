//! The commands that keep a project in order: sync, mv, du, restore, verify, certificates and retention.

use std::fs;
use std::time::{Duration, SystemTime};

use keel_proof::{Document, Hash, SaveProof};
use serde_json::Value;

use crate::harness::{Cluster, RING, eventually, keel, succeeds};
use crate::projects::Shell;

fn large(seed: u8) -> Vec<u8> {
    (0..60_000u32).flat_map(|index| Hash::of("noise", &(seed, index)).0).collect()
}

#[test]
fn a_sync_copies_what_differs_and_deletes_only_when_told() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for (name, bytes) in [("a", &b"one"[..]), ("deep/b", b"two"), ("deep/large", &large(0)), ("c.tmp", b"")] {
        shell.write(&format!("up/{name}"), bytes);
    }
    assert_eq!(shell.run("sync --exclude *.tmp up keel://demo/s"), "copied 3 of 3 files\n");
    assert!(shell.run("sync --exclude *.tmp up keel://demo/s").starts_with("nothing to do: 3"));
    assert_eq!(shell.json("du keel://demo/s", "bytes"), [1_920_003, 1_920_006]);

    shell.write("up/a", "ONE");
    shell.write("up/deep/large", large(1));
    fs::remove_file(shell.path("up/deep/b")).unwrap();
    shell.run("cp up/c.tmp keel://demo/s/theirs.tmp");
    let sync = "sync --delete --exclude *.tmp up keel://demo/s";
    assert_eq!(
        shell.run(&format!("{sync} -n")),
        "would copy a\nwould copy deep/large\nwould delete deep/b\n"
    );
    shell.fails("sync --delete mistyped keel://demo/s", 3, "no such");
    shell.run(sync);
    assert_eq!(shell.run("ls -r keel://demo/s"), "s/a\ns/deep/large\ns/theirs.tmp\n");

    shell.write("down/stray", "x");
    shell.run("sync keel://demo/s down");
    assert!(shell.read("down/stray").is_some() && shell.read("down/deep/large") == Some(large(1)));
    shell.fails("sync --delete keel://demo/mistyped down", 3, "no such");
    shell.fails("sync --delete keel://demo/s down", 4, "stray: left alone");
    shell.run("sync --delete --force keel://demo/s down");
    assert_eq!(shell.read("down/stray"), None);

    let time = || shell.path("down/deep/large").metadata().unwrap().modified().unwrap();
    let set = |time| fs::File::open(shell.path("down/deep/large")).unwrap().set_modified(time).unwrap();
    let copied = time();
    set(SystemTime::now() + Duration::from_secs(9));
    assert_eq!(shell.run("sync keel://demo/s down"), "updated down/deep/large\n");
    assert_eq!(time(), copied);
    shell.write("down/deep/large", large(2));
    set(copied);
    shell.fails("sync keel://demo/s down", 4, "deep/large: left alone");
    assert_eq!(shell.run("sync -n --checksum --force keel://demo/s down"), "would copy deep/large\n");
}

#[test]
fn a_sync_with_a_hostile_name_writes_nothing_outside_and_deletes_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("down/mine", "x");
    shell.run("cp --yes keel://demo/hello.txt keel://demo/s/../escaped");
    shell.fails("sync --delete keel://demo/s down", 1, "not safe as a local path");
    assert!(shell.read("escaped").is_none() && shell.read("down/mine").is_some());
}

#[test]
fn what_is_moved_or_deleted_can_be_restored_until_it_expires() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("t/a", "first");
    shell.write("t/large", large(0));
    shell.run("cp -r t keel://demo/t");
    shell.fails("mv keel://demo/t/a keel://demo/t/", 2, "same file");
    shell.fails("mv -r keel://demo/t keel://demo/t/u", 2, "inside");
    shell.fails("mv --if-absent keel://demo/t/a keel://demo/hello.txt", 4, "conflict");
    assert_eq!(shell.run("mv -r keel://demo/t keel://demo/u"), "moved 2 of 2 files\n");
    shell.fails("ls keel://demo/t/", 3, "nothing there");
    assert_eq!(shell.run("restore -r keel://demo/t"), "restored 2 of 2 files\n");
    ["t", "u"]
        .iter()
        .for_each(|folder| _ = shell.run(&format!("verify -r keel://demo/{folder} --local t --read")));

    shell.run("cp keel://demo/hello.txt keel://demo/t/a");
    shell.fails("verify -r keel://demo/t --local t", 7, "1 local files are not saved");
    shell.fails("restore keel://demo/t/a", 2, "not deleted");
    shell.run("restore --version 1 keel://demo/t/a");
    assert_eq!(shell.run("cat keel://demo/t/a"), "first");
    shell.fails("rm --erase-version 5 keel://demo/t/a", 2, "latest");
    shell.run("rm --erase-version 4 keel://demo/t/a");
    assert_eq!(shell.json("log keel://demo/t/a", "version"), [5, 3, 2, 1]);

    shell.run("rm keel://demo/t/a");
    shell.fails("project set demo --keep-for 30", 2, "unit");
    shell.run("project set demo --keep-for 1s --yes");
    eventually("the old versions expire", || shell.json("project show demo", "old_versions") == [0]);
    shell.fails("cat --version 1 keel://demo/t/a", 3, "has expired");
    shell.fails("cat --version 9 keel://demo/t/a", 3, "there is no version 9");
    shell.fails("restore keel://demo/t/a", 3, "expired");
    shell.run("project set demo --quota 4MB");
    shell.fails("cp t/large keel://demo/more", 6, "quota");
}

#[test]
fn a_folder_goes_back_to_a_moment_except_where_its_history_has_a_gap() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let save = |bytes: &str, names: &str| {
        shell.script(&format!("for name in {names}; do printf {bytes} | keel cp - keel://demo/f/$name; done"))
    };
    save("first", "gap");
    save("then", "changed deleted gap same same-again");
    let moment = humantime::format_rfc3339_micros(SystemTime::now());
    save("later", "changed changed gap new same-again");
    save("then", "same-again");
    shell.run("rm keel://demo/f/deleted");
    shell.run("rm --erase-version 2 keel://demo/f/gap");
    assert_eq!(shell.json("ls --deleted keel://demo", "path"), ["f/deleted"]);
    assert_eq!(shell.json("ls --deleted keel://demo", "last_kept"), [1]);

    let restore = format!("restore -r --at {moment} keel://demo/f");
    let contents =
        || shell.script("for name in $(keel ls -r keel://demo/f); do keel cat keel://demo/$name; echo; done");
    shell.fails(&format!("{restore} --delete --dry-run"), 3, "f/gap: left alone");
    assert_eq!(contents(), "later\nlater\nlater\nthen\nthen\n");
    shell.fails(&restore, 3, "--delete deletes them");
    assert_eq!(contents(), "then\nthen\nlater\nlater\nthen\nthen\n");
    shell.fails(&format!("{restore} --delete"), 3, "f/gap: left alone");
    assert_eq!(shell.json("ls -r keel://demo/f", "version"), [4, 3, 3, 1, 1, 3]);
    shell.fails("restore -r --at 2999-01-01T00:00:00Z keel://demo/f", 2, "in the future");
}

#[test]
fn a_restore_deletes_nothing_unless_every_file_has_come_back() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let moment = humantime::format_rfc3339_micros(SystemTime::now());
    let restore = format!("restore -r --at {moment} --delete keel://demo");
    shell.run("mv keel://demo/hello.txt keel://demo/moved");
    shell.run("project set demo --quota 1B");
    shell.fails(&restore, 6, "nothing is deleted");
    assert_eq!(shell.run("ls keel://demo"), "moved\n");
    shell.run("project set demo --quota unlimited");
    shell.run(&restore);
    assert_eq!(shell.run("ls keel://demo"), "hello.txt\n");
}

#[test]
fn a_removed_projects_name_is_free_and_nobody_goes_on_using_the_old_one() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let found = || {
        owner.run("project create brief --faults 1");
        owner.run("cp keel://demo/hello.txt keel://brief/a");
        owner.run(&format!("share brief {} --right owner", guest.profile.key().public()));
    };
    found();
    guest.run("cat keel://brief/a");
    owner.fails("project rm brief", 4, "still has files");
    owner.run("rm keel://brief/a");
    owner.fails("project rm brief", 2, "--erase-history");
    owner.run("project rm --erase-history brief");
    owner.fails("ls keel://brief", 3, "no project named");
    found();
    assert_eq!(owner.json("log keel://brief/a", "version"), [1]);
    for line in ["cat keel://brief/a", "cat keel://brief/a", "project rm brief"] {
        guest.fails(line, 6, "was removed");
    }
    guest.run("project forget brief");
    guest.run("cat keel://brief/a");
}

#[test]
fn a_certificate_is_checked_with_every_server_dead_and_no_change_to_it_passes() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("large", large(0));
    shell.write("other", large(1));
    shell.run("cp large keel://demo/");
    shell.run("certificate export keel://demo/large proof");
    cluster.kill_all();
    assert_eq!(shell.json("certificate check proof --local large", "url"), ["keel://demo/large"]);
    shell.fails("certificate check proof --local other", 7, "not shown to be of other");
    shell.fails(&format!("certificate check proof --cluster {}", Hash::default()), 7, "another cluster");

    let sound = SaveProof::from_text(&shell.read("proof").unwrap()).unwrap();
    let forgeries: [fn(&mut SaveProof); 4] = [
        |it| it.path = "hello.txt.not".into(),
        |it| it.number = it.number.next(),
        |it| it.answer.certificate = it.project.answer.certificate.clone(),
        |it| std::sync::Arc::make_mut(&mut it.answer.certificate.0).header.time.0 += 1,
    ];
    for forge in forgeries {
        let mut forged = sound.clone();
        forge(&mut forged);
        shell.write("forged", forged.to_text());
        shell.fails("certificate check forged", 7, "proves nothing");
    }
}

#[test]
fn an_unknown_outcome_can_be_asked_for_again_but_only_of_its_own_file() {
    let mut cluster = Cluster::start();
    succeeds(&mut cluster.keel(&["cp", "keel://demo/hello.txt", "note"]));
    // These stop the ring but not the catalog, which has no member in Singapore. If both stopped, nothing could confirm
    // the project's name after two seconds, and no save would be signed.
    let killed = [RING[1], RING[2], "singapore-primary"];
    cluster.kill(&killed);
    // On a busy machine the time may run out while the project's name is looked up. Nothing has been signed then.
    let mut error = Value::Null;
    eventually("a save is signed", || {
        let mut copy = cluster.keel(&["cp", "--json", "--timeout", "3", "note", "keel://demo/"]);
        error = serde_json::from_slice(&copy.output().unwrap().stderr).unwrap();
        assert_eq!(error["code"], 5, "{error}");
        error["request"].is_string()
    });
    let ask = ["outcome", "keel://demo/note", error["request"].as_str().unwrap()];
    // Now the catalog stops too, and both must come back.
    cluster.kill(&RING[3..]);
    killed.iter().chain(&RING[3..]).for_each(|name| cluster.restart(name));
    let answer = |question: &[&str]| cluster.keel(question).output().unwrap().status.code();
    let mut first = None;
    eventually("the outcome is known", || {
        first = answer(&ask);
        first != Some(5)
    });
    let answers = [first, answer(&["stat", "keel://demo/note"]), answer(&ask)];
    assert!(answers == [Some(0); 3] || answers == [Some(3); 3], "{answers:?}");

    succeeds(&mut cluster.keel(&["project", "create", "elsewhere", "--home", "tokyo"]));
    for other in ["keel://demo/never-written", "keel://elsewhere/note"] {
        crate::harness::fails(&mut cluster.keel(&["outcome", other, ask[2]]), 2, "not for this file");
    }
}

#[test]
fn completions_need_no_profile() {
    assert!(succeeds(keel(&["completions", "bash"]).env_clear()).contains("--dry-run"));
}
