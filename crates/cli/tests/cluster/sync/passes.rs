//! A pass reads each source once, opens its bundle last, and says when it is not one step.

use std::io::Write;
use std::process::Stdio;

use super::noise;
use super::watching::in_keel;
use crate::harness::{Cluster, Process};
use crate::projects::Shell;

const IN_STEPS: &str = "in several steps";

/// DS1, CN1 and CN3. The pipe stands for a slow file.
#[test]
fn nothing_is_staged_while_a_source_is_being_read() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("job/log", &noise(2, 1)[..500_000]);
    shell.script("echo old | keel cp - keel://demo/d/log");
    let size = || shell.json("project show demo", "live_bytes");
    let before = size();
    let mut command = shell.command("cp -r --yes job /dev/stdin keel://demo/d/");
    let mut copy = Process(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap());
    let bytes = noise(1, 40);
    copy.0.stdin.as_mut().unwrap().write_all(&bytes).unwrap();
    assert!(before[0].is_u64() && size() == before, "a bundle counts in its project's size");
    shell.script("echo new | keel cp - keel://demo/d/log");
    assert!(copy.0.wait().unwrap().success());
    assert!(in_keel(&shell, "d/stdin") == Some(bytes) && in_keel(&shell, "d/log") == shell.read("job/log"));
}

/// DS1.
#[test]
fn a_pass_that_must_take_turns_says_so_and_reads_no_pipe_again() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("job/out", noise(1, 2));
    shell.script("keel project set demo --keep-versions 0 --quota 3MB --yes; keel cp -r job keel://demo/d");
    shell.write("job/out", noise(2, 2));
    let said = shell.script("echo rows | keel cp -r --yes job /dev/stdin keel://demo/d/ 2>&1");
    assert!(said.contains(IN_STEPS) && said.contains("the quota has no room"), "{said}");
    assert_eq!(shell.run("cat keel://demo/d/stdin"), "rows\n");
    assert!(in_keel(&shell, "d/out") == shell.read("job/out"));
}

/// CN2.
#[test]
fn copies_into_one_folder_share_no_name_in_their_bundles() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p job/data job/new; touch job/data/first; keel cp -r --exclude new job keel://demo/d",
    );
    for (mode, copy) in [("750", "cp -r"), ("700", "sync --force")] {
        shell.script(&format!(
            "touch job/data/{mode} job/{mode}; mkdir job/new/{mode}; chmod {mode} job/data"
        ));
        shell.script(&format!("keel {copy} job keel://demo/d; keel cp -r keel://demo/d {mode}"));
        assert_eq!(shell.script(&format!("stat -c %a {mode}/data")).trim(), mode);
        let made_by = |name: &str| shell.json(&format!("stat keel://demo/d/{name}"), "request").remove(0);
        let bundle = made_by(mode);
        assert_eq!(
            [made_by(&format!("data/{mode}")), made_by(&format!("new/{mode}/"))],
            [bundle.clone(), bundle.clone()]
        );
        assert_ne!(made_by("data/"), bundle);
    }
}

/// DS2.
#[test]
fn a_pass_that_spans_rings_says_so() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel admin split --at demo/m --yes; mkdir -p job/a job/z; touch job/a/out job/z/done");
    for copy in ["sync", "cp -r"] {
        let said = shell.script(&format!("keel {copy} job/ keel://demo/ 2>&1"));
        assert_eq!(said.matches("it spans several rings").count(), 1, "{said}");
        let said = shell.script(&format!("keel {copy} job keel://demo/job 2>&1"));
        assert!(!said.contains(IN_STEPS), "{said}");
    }
}

/// DS2a. The second ring holds neither the folder's marker, nor the name that a file `d` or `d/m` would have.
#[test]
fn a_pass_within_one_ring_is_one_step_though_its_folder_spans_rings() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("admin split --at demo/d/m/ --yes");
    for (top, folder) in [("", "a"), ("d/", "m"), ("d/", "a")] {
        for (nth, copy) in ["sync", "cp -r"].into_iter().enumerate() {
            let last = if folder == "m" { "z" } else { "b" };
            let names =
                [format!("{folder}/out{nth}"), format!("{last}{nth}/done"), format!("{last}{nth}.log")];
            shell.script("rm -rf job");
            names.iter().for_each(|name| shell.write(&format!("job/{name}"), "x"));
            let said = shell.script(&format!("keel {copy} job/ keel://demo/{top} 2>&1"));
            assert!(!said.contains(IN_STEPS), "{said}");
            let made_by = names.map(|name| shell.json(&format!("log keel://demo/{top}{name}"), "request"));
            assert!(made_by.iter().all(|it| *it == made_by[0]), "{copy} to {top}: {made_by:?}");
        }
    }
}

/// BG4.
#[test]
fn a_file_over_the_limit_is_refused_before_it_is_read() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("mkdir job; touch job/done; truncate -s {} job/image", (1_u64 << 42) + 1));
    for copy in ["cp job/image", "cp -r job", "sync job", "publish job"] {
        let said = shell.script(&format!("! timeout 100 keel {copy} keel://demo/d 2>&1"));
        assert!(said.contains("at most 4 TiB"), "{copy}: {said}");
    }
    assert_eq!(shell.run("ls keel://demo"), "hello.txt\n");
}

/// Each file alone would fit.
#[test]
fn a_pass_that_is_over_the_quota_is_refused_before_it_is_sent() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..12).for_each(|file| shell.write(&format!("job/{file}"), noise(file, 4)));
    shell.run("project set demo --quota 10MB");
    shell.fails("sync job keel://demo/d", 6, "quota");
    shell.fails("cp -r job keel://demo/d", 6, "quota");
    shell.run("cp job/11 keel://demo/one");
}

/// UP14. A folder takes 4 kB on most disks, and has no bytes in Keel.
#[test]
fn a_folder_counts_for_no_bytes_of_a_quota() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("job/large", noise(1, 9));
    (0..400).for_each(|folder| shell.write(&format!("job/{folder}/x"), "x"));
    shell.run("project set demo --quota 10MB");
    shell.run("cp -r job keel://demo/d");
}

/// UP15. What it had uploaded would use up the room for the next copy's bytes (rule X4).
#[test]
fn a_copy_of_new_names_into_a_folder_that_exists_is_refused_before_it_is_sent() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for (folder, files) in [("old", 0..10), ("large", 10..29), ("fits", 29..38)] {
        files.for_each(|file| shell.write(&format!("{folder}/{file}"), noise(file, 5)));
    }
    shell.run("project set demo --quota 105MB");
    shell.run("cp -r old keel://demo/d");
    shell.fails("cp -r large keel://demo/d", 6, "quota");
    shell.run("cp -r fits keel://demo/d");
}

/// PR3. She is shown no old version, so each file that she loses is kept on her disk.
#[test]
fn a_links_holder_syncs_again_after_a_change_and_a_delete() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir up; for name in a b c d; do echo old $name > up/$name; done; keel sync up keel://demo/d
         keel link open $(keel link create keel://demo/d/) reader
         KEEL_HOME=$PWD/reader keel sync keel://demo/d down
         echo new > up/a; rm up/b; touch up/e; keel sync --delete up keel://demo/d
         KEEL_HOME=$PWD/reader keel sync --delete keel://demo/d down
         diff -r -x '.keel-kept-*' up down
         grep -rq 'old a' down/.keel-kept-*; grep -rq 'old b' down/.keel-kept-*",
    );
}
