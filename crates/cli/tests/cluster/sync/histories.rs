//! A folder changes at random, and is saved in any of the ways. After each save:
//!
//! - if `verify --local` has nothing to say, a new download equals the folder, and if it fails, the download differs;
//! - if `diff` prints nothing, `publish` changes nothing.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use keel_proof::Hash;

use crate::harness::{Cluster, succeeds};
use crate::projects::Shell;

const SEEDS: u64 = 3;
const ROUNDS: u64 = 25;

/// Some names are the folders of other names, so files and folders replace each other.
const NAMES: [&str; 6] = ["a", "a-wal", "b", "b/c", "b/c/d", "e/f"];

/// `$at` is a name, `$to` is another, and `$n` is a number that no other step has.
const EDITS: [&str; 11] = [
    "clear $at; echo $n > $at",
    "clear $at; echo $n > $at; touch -d @$n $at",
    "clear $at; printf 'SQLite format 3\\0%s' $n > $at",
    "clear $at; : > $at",
    "clear $at; mkdir $at",
    "clear $at; ln -s target$n $at",
    "rm -rf $at",
    "rm -rf $at",
    "test -L $at || chmod o=r,g=rwx $at",
    "test -L $at || chmod go= $at",
    "mv $at ../moved && clear $to && mv ../moved $to",
];

const SAVES: [&str; 9] = [
    "keel sync --yes d $top",
    "keel sync --yes d $top",
    "keel sync --yes --delete d $top",
    "keel sync --force --delete d $top",
    "keel cp -r --yes d $top",
    "keel publish --yes d $top",
    "keel sync --force --delete d $top; echo $n | keel cp - $top/$at",
    "keel sync --force --delete d $top; keel rm $top/$at",
    "keel sync --force --delete d $top; chmod $((700 + n % 2 * 55)) d",
];

/// Makes way for a new entry at a name.
const CLEAR: &str = "clear() { for it in $(dirname $(dirname $1)) $(dirname $1); do test -d $it || rm -f $it; done; rm -rf $1; mkdir -p $(dirname $1); }";

fn choose<'a>(options: &[&'a str], throw: (u64, u64, &str)) -> &'a str {
    options[usize::from(Hash::of("dice", &throw).0[0]) % options.len()]
}

fn state(shell: &Shell, top: &str) -> String {
    shell.script(&format!(
        "cd {top} || exit 0; find . -type f -printf '%p %m %Ts\\n' -exec cksum {{}} \\; -o -printf '%p %y %m %l\\n' | sort"
    ))
}

#[test]
fn what_verify_and_diff_do_not_mention_does_not_differ() {
    let cluster = Cluster::start();
    let (mut silent, mut failed, mut same) = (0, 0, 0);
    for seed in 0..SEEDS {
        let shell = Shell::new(&cluster);
        let top = format!("keel://demo/{seed}");
        let mut history = shell.script(&format!("umask 022; mkdir d; keel sync d {top}"));
        for round in 0..ROUNDS {
            for step in 4 * round..4 * round + 4 {
                let [at, to] = ["at", "to"].map(|what| choose(&NAMES, (seed, step, what)));
                let command = match step % 4 {
                    3 => choose(&SAVES, (seed, step, "save")).to_owned(),
                    _ => format!("cd d; {}", choose(&EDITS, (seed, step, "edit"))),
                };
                let line = format!("top={top} at={at} to={to} n={}; {command}", 1000 + step);
                shell.script(&format!("set +e; umask 022; {CLEAR}; rm -rf moved; {line}; true"));
                history += &format!("{line}\n");
            }
            let said = shell.script(&format!("umask 022; keel verify -r {top} --local d || echo exit $?"));
            let fetched = shell.script(&format!("umask 022; rm -rf new; keel sync {top} new || echo failed"));
            let is_equal = !fetched.ends_with("failed\n") && state(&shell, "new") == state(&shell, "d");
            if said.contains("exit") {
                assert!(said.ends_with("exit 7\n") && !said.contains("byte for byte"), "{history}{said}");
                assert!(!is_equal, "{history}{said}");
                failed += 1;
            } else if !said.contains("\nnote") {
                assert!(is_equal, "{history}{said}{}\n{}", state(&shell, "d"), state(&shell, "new"));
                silent += 1;
            }
            if shell.run(&format!("diff {top} d")).is_empty() {
                let changes = "keel watch keel://demo --since start --once | grep -v ^cursor | sort";
                let before = shell.script(changes);
                shell.run(&format!("publish d {top}"));
                assert_eq!(shell.script(changes), before, "{history}");
                same += 1;
            }
        }
    }
    assert!(silent >= 10 && failed >= 10 && same >= 10, "{silent} silent, {failed} failed, {same} same");
}

#[test]
fn verify_names_what_only_keel_has() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let verify = "keel verify -r keel://demo/d --local d";
    shell.script(
        "mkdir -p d/empty d/sub; touch d/stays d/sub/gone; keel sync d keel://demo/d; rm -r d/empty d/sub",
    );
    let said = shell.script(&format!("{verify} || test $? = 7"));
    let named =
        Vec::from_iter(said.lines().filter_map(|line| Some(line.strip_prefix("ONLY IN KEEL")?.trim())));
    assert_eq!(named, ["keel://demo/d/empty/", "keel://demo/d/sub/gone"]);
    let said = shell.script(&format!("{verify} --allow-extra"));
    assert!(said.contains("2 names more") && !said.contains("byte for byte"), "{said}");
}

#[test]
fn verify_fails_if_every_disk_has_lost_the_bytes() {
    let mut cluster = Cluster::start();
    let folder = tempfile::tempdir().unwrap();
    let local = folder.path().to_str().unwrap();
    fs::write(folder.path().join("large"), super::noise(1, 1)).unwrap();
    succeeds(&mut cluster.keel(&["sync", local, "keel://demo/d"]));
    cluster.kill_all();
    for server in fs::read_dir(cluster.server("")).unwrap() {
        for pack in fs::read_dir(server.unwrap().path().join("data/packs")).into_iter().flatten() {
            let pack = File::options().write(true).open(pack.unwrap().path()).unwrap();
            if pack.metadata().unwrap().len() > 500_000 {
                pack.write_all_at(&[0; 1000], 400_000).unwrap();
            }
        }
    }
    cluster.resume();
    let output = cluster.keel(&["verify", "-r", "keel://demo/d", "--local", local]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.code() == Some(7) && said.contains("BYTES LOST"), "{output:?}");
}
