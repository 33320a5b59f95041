//! No folder takes a profile or one of Keel's keys along.

use std::time::Duration;

use keel_proof::{Hash, SecretKey};

use crate::harness::{Cluster, pid_in};
use crate::projects::Shell;

/// A home folder, with the profile in its usual place, and keys where the manual's examples put them.
const HOME: &str = "mkdir -p h/.local/state h/tls; cp -a $KEEL_HOME h/.local/state/keel; echo notes > h/notes
    export KEEL_HOME=$PWD/h/.local/state/keel; echo not ours > h/tls/user.key; KEEL_HOME=h/admin keel admin keygen
    keel back-up-key h/una.key; keel project create trial --private --recovery-key h/trial.recovery";

#[test]
fn no_upload_includes_a_profile_or_a_key_that_was_not_named() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!(
        "{HOME}
         keel sync h keel://demo/sync 2> sync; keel cp -r h keel://demo/cp 2> cp; keel publish h keel://demo/publish 2> publish
         keel sync --watch h keel://demo/watch 2> watch & until grep -q watching watch; do sleep 0.1; kill -0 $!; done; kill $!; wait $!
         mkdir l; ln -s $KEEL_HOME l/profile; ln -s $KEEL_HOME/user.key l/key; cp -r h/notes h/tls l
         keel cp -r --follow-links l keel://demo/links 2> links"
    ));
    for way in ["sync", "cp", "publish", "watch", "links"] {
        let files = shell.script(&format!("keel ls -r keel://demo/{way} | grep -v '/$'"));
        assert_eq!(files, format!("{way}/notes\n{way}/tls/user.key\n"));
        let said = String::from_utf8(shell.read(way).unwrap()).unwrap();
        assert!(said.contains(if way == "links" { "profile/" } else { ".local/state/keel/" }), "{said}");
    }
    shell.fails("verify -r keel://demo/sync --local h", 7, "not saved");
    shell.script(
        "keel cp -r h/.local/state/keel keel://demo/named; keel cp h/una.key keel://demo/named/
         keel cat keel://demo/named/user.key keel://demo/named/una.key",
    );
}

#[test]
fn a_sync_from_keel_leaves_a_profile_alone() {
    Shell::new(&Cluster::start()).script(&format!(
        "{HOME}
         keel sync h keel://demo/h; cp $KEEL_HOME/user.key key; echo 00 | keel cp - keel://demo/h/.local/state/keel/user.key
         keel sync --delete keel://demo/h h; keel sync --delete --force --discard keel://demo/h h
         cmp key $KEEL_HOME/user.key; test -s h/trial.recovery"
    ));
}

#[test]
fn a_key_is_not_uploaded_under_another_name_nor_deleted_because_it_is_left_out() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p k/a; echo notes > k/notes; keel back-up-key k/a/backup.txt");
    shell.fails("sync k keel://demo/k", 1, "holds a secret key");
    shell.fails("cat keel://demo/k/a/backup.txt", 3, "no such file");
    shell.script("mv k/a/backup.txt k/a/una.key; keel cp k/a/una.key keel://demo/k/a/; keel publish k keel://demo/k; mv k/a k/b");
    for way in ["publish", "sync --delete --force"] {
        let output = shell.command(&format!("{way} k keel://demo/k")).output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("it may be the key")
        );
    }
    shell.run("verify keel://demo/k/a/una.key --local k/b/una.key");
}

#[test]
fn a_saved_key_is_not_deleted_when_it_or_its_profile_is_renamed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir k; echo notes > k/notes; keel back-up-key k/una.key; cp -a $KEEL_HOME k/profile; echo slides > k/talk.key
         keel cp -r k keel://demo/k; keel cp k/una.key keel://demo/k/; keel cp -r k/profile keel://demo/k/profile",
    );
    for (old, new) in [("una.key", "2026.key"), ("profile", "renamed")] {
        shell.script(&format!("mv k/{old} k/{new}"));
        shell.fails("publish --yes k keel://demo/k", 1, "it may be the key");
        shell.fails("sync --delete --force k keel://demo/k", 1, "it may be the key");
        shell.script(&format!("mv k/{new} k/{old}"));
    }
    shell.script("rm k/talk.key; keel publish k keel://demo/k; keel cat keel://demo/k/una.key keel://demo/k/profile/site");
}

#[test]
fn a_bare_key_is_not_uploaded_under_another_name_and_a_hash_is() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir k; keel admin invite bob --yes; KEEL_HOME=bob keel login bob.invite; cp bob/user.key k/bob.key
         cp $KEEL_HOME/user.key k/user.key.bak; sha256sum k/bob.key | cut -c -64 > k/hash",
    );
    shell.fails("sync --keep-going k keel://demo/k", 1, "holds a secret key");
    assert_eq!(shell.run("ls -r keel://demo/k"), "k/hash\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_passes_for_a_hash_while_the_catalog_is_silent() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let user = shell.profile.connect().unwrap();
    assert!(!user.is_secret(&[b'a'; 64]).await.unwrap());
    shell.script("keel admin invite bob --yes; KEEL_HOME=bob keel login bob.invite");
    let key = shell.read("bob/user.key").unwrap();
    assert!(user.is_secret(&key).await.unwrap());
    cluster.kill_all();
    let user = user.with_patience(Duration::from_secs(1));
    let (first, second) = tokio::join!(user.is_secret(&key), user.is_secret(&key));
    assert!(first.is_err() && second.is_err());
}

/// Prints those of its arguments that are in the memory of the processes on its standard input.
const SEARCH_MEMORY: &str = r#"import contextlib, sys
found = set()
for pid in sys.stdin.read().split():
    with open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for span, rights, *_ in map(str.split, open(f"/proc/{pid}/maps").readlines()):
            start, end = (int(it, 16) for it in span.split("-"))
            for at in range(start, min(end, start + (256 << 20)), 16 << 20) if rights == "rw-p" else []:
                with contextlib.suppress(OSError):
                    memory.seek(at)
                    data = memory.read(min(16 << 20, end - at))
                    found |= {text for text in sys.argv[1:] if text.encode() in data}
print(*found)
"#;

#[test]
fn no_server_is_sent_a_digest_of_a_private_file_that_looks_like_a_key() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let hashes = [0u8, 1, 2, 3].map(|nth| Hash::of("patient", &nth));
    hashes.iter().enumerate().for_each(|(nth, hash)| shell.write(&format!("ids/{nth}"), hash.to_string()));
    shell.script("keel project create trial --private --no-recovery-key; keel sync ids keel://trial/ids");
    let pid = |name| pid_in(&cluster.server(name)).as_raw_nonzero().to_string();
    let directory = shell.profile.directory();
    let pids = Vec::from_iter(directory.servers.values().map(|server| pid(&server.name))).join(" ");
    // An allocator overwrites the start of what is freed.
    let digests =
        hashes.map(|hash| SecretKey::from_seed(hash.0).public().to_string().split_off(16)).join(" ");
    let known = shell.profile.key().public();
    shell.write("search.py", SEARCH_MEMORY);
    assert_eq!(
        shell.script(&format!("echo {pids} | python3 search.py {known} {digests}")),
        format!("{known}\n")
    );
}
