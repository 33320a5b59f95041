//! Through a watch, a sync or a copy, no change overtakes a file that was closed before it began.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Stdio;
use std::time::Instant;

use rustix::process::Signal;

use super::watching::{in_keel, says, stop, watch};
use super::{noise, text};
use crate::harness::{Cluster, PATIENCE, Process, eventually};
use crate::projects::Shell;

const JOBS: usize = 70;

/// The ways in which a job says that it is done.
#[derive(Clone, Copy, Debug)]
enum Sign {
    Empty,
    Renamed,
    InNewFolder,
    Link,
    Folder,
    MovedFolder,
    Removal,
}

use Sign::*;
const SIGNS: [Sign; 7] = [Empty, Renamed, InNewFolder, Link, Folder, MovedFolder, Removal];

fn output(job: usize, noise: &[u8]) -> &[u8] {
    &noise[job..][..[5, 3_000, 200_000, 20, 3_000_000][job % 5]]
}

/// Outputs and signs are far apart, so that a split can part them.
fn run_job(top: &Path, job: usize, noise: &[u8]) {
    let (sign, outside) = (top.join(format!("z/{job}")), top.with_file_name("draft"));
    fs::create_dir_all(top.join(format!("a/{}", job / 3))).unwrap();
    fs::write(top.join(format!("a/{}/{job}", job / 3)), output(job, noise)).unwrap();
    match SIGNS[job % SIGNS.len()] {
        Empty => fs::write(sign, ""),
        Renamed => fs::write(&outside, "it has ended well").and_then(|()| fs::rename(outside, sign)),
        InNewFolder => fs::create_dir(&sign).and_then(|()| fs::write(sign.join("done"), "")),
        Link => symlink("latest", sign),
        Folder => fs::create_dir(sign),
        MovedFolder => fs::rename(top.with_file_name(format!("ready{job}")), sign),
        Removal => fs::remove_file(sign),
    }
    .unwrap();
    fs::write(top.with_file_name("latest"), job.to_string()).unwrap();
    fs::rename(top.with_file_name("latest"), top.join("z/latest")).unwrap();
}

fn seems_done(top: &Path, job: usize) -> bool {
    let sign = top.join(format!("z/{job}"));
    match SIGNS[job % SIGNS.len()] {
        InNewFolder | MovedFolder => sign.join("done").exists(),
        Removal => !sign.exists(),
        _ => sign.symlink_metadata().is_ok(),
    }
}

/// Looks at `top` without pause until every job seems done, and demands the outputs that each sign stands for.
fn read_all(top: &Path, noise: &[u8]) {
    let (began, mut whole) = (Instant::now(), 0);
    loop {
        let latest = fs::read_to_string(top.join("z/latest")).ok().map(|text| text.parse::<usize>().unwrap());
        let signed = (0..JOBS).rev().find(|job| seems_done(top, *job));
        while Some(whole) <= latest.max(signed) {
            let found = fs::read(top.join(format!("a/{}/{whole}", whole / 3))).ok();
            assert!(
                found.as_deref() == Some(output(whole, noise)),
                "{whole} is behind {latest:?} or {signed:?}"
            );
            whole += 1;
        }
        if (0..JOBS).all(|job| seems_done(top, job)) {
            return;
        }
        assert!(began.elapsed() < 3 * PATIENCE, "only {whole} jobs have arrived");
        std::thread::yield_now();
    }
}

/// `during` runs after each job.
fn no_sign_overtakes_its_output(shell: &Shell, project: &str, mut during: impl FnMut(usize)) {
    shell.script("mkdir -p up/a up/z");
    for job in 0..JOBS {
        match SIGNS[job % SIGNS.len()] {
            MovedFolder => shell.write(&format!("ready{job}/done"), ""),
            Removal => shell.write(&format!("up/z/{job}"), ""),
            _ => {}
        }
    }
    let up = watch(shell, "up.log", &format!("--delete --yes up keel://{project}/d"));
    let down = watch(shell, "down.log", &format!("--delete --yes keel://{project}/d down"));
    let (noise, top) = (noise(1, 4), shell.path("down"));
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| read_all(&top, &noise));
        for job in 0..JOBS {
            run_job(&shell.path("up"), job, &noise);
            during(job);
        }
        reader.join().unwrap();
    });
    assert_eq!([stop(up), stop(down)], [Some(0); 2], "{}{}", text(shell, "up.log"), text(shell, "down.log"));
    shell.script("diff -r --no-dereference up down");
}

/// Spreads the jobs over many rounds.
fn pause(job: usize) {
    std::thread::sleep(std::time::Duration::from_millis([0, 0, 10, 200][job % 4]));
}

#[test]
fn no_sign_arrives_before_its_output() {
    no_sign_overtakes_its_output(&Shell::new(&Cluster::start()), "demo", pause);
}

#[test]
fn no_sign_arrives_before_its_output_in_a_split_project() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("admin split --at demo/d/m --yes");
    no_sign_overtakes_its_output(&shell, "demo", pause);
}

#[test]
fn no_sign_arrives_before_its_output_while_servers_fail() {
    let cluster = Cluster::start();
    no_sign_overtakes_its_output(&Shell::new(&cluster), "demo", |job| match job {
        20 => cluster.kill(&["hamburg-primary"]),
        40 => cluster.kill(&["boston-primary"]),
        _ => pause(job),
    });
}

#[test]
fn a_file_that_was_saved_while_open_is_whole_before_the_next_arrives() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/out", "first half, ");
    let _up = watch(&shell, "up", "--every 1h a keel://demo/d");
    File::options().append(true).open(shell.path("a/out")).unwrap().write_all(b"second half").unwrap();
    shell.write("a/done", "");
    eventually("the sign is saved", || in_keel(&shell, "d/done").is_some());
    assert_eq!(shell.run("cat keel://demo/d/out"), "first half, second half");
}

#[test]
fn nothing_overtakes_a_file_that_is_refused_even_after_a_restart() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; touch a/lock; keel project set demo --quota 1MB");
    let up = watch(&shell, "up", "--json --delete a keel://demo/d");
    shell.write("a/out", noise(1, 2));
    shell.script("touch a/done; rm a/lock");
    says(&shell, "up", "quota");
    shell.write("a/later", "");
    let rounds = || text(&shell, "up.out").matches("lag_seconds").count();
    eventually("it has tried again", || rounds() >= 5);
    up.signal(Signal::KILL);
    let mut again = shell.command("sync --watch --delete a keel://demo/d");
    let _again = Process(
        again.stdout(Stdio::null()).stderr(File::create(shell.path("again")).unwrap()).spawn().unwrap(),
    );
    says(&shell, "again", "quota");
    assert_eq!(shell.run("ls keel://demo/d"), "d/lock\n");
    shell.run("project set demo --quota unlimited");
    eventually("all has arrived", || shell.run("ls keel://demo/d") == "d/done\nd/later\nd/out\n");
}

#[test]
fn a_watch_that_starts_late_gives_the_names_in_their_order() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("out", noise(1, 20));
    shell.script("keel cp out keel://demo/d/; keel cp - keel://demo/d/done < /dev/null");
    assert!(has_output_when_done(&shell));
}

#[test]
fn an_output_keeps_its_place_when_its_mode_is_set() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/out", noise(1, 20));
    let sync = "keel sync a keel://demo/d";
    shell.script(&format!("{sync}; touch a/done; {sync}; chmod a-w a/out; {sync}; chmod o-r a/out; {sync}"));
    assert!(has_output_when_done(&shell));
}

#[test]
fn a_sign_that_is_saved_again_takes_a_new_place() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("out", noise(1, 20));
    shell.script("touch done; for name in done out done; do keel cp $name keel://demo/d/; done");
    assert!(has_output_when_done(&shell));
}

/// The watch is stopped meanwhile, so the output in the new folder gets no notice.
#[test]
fn a_log_that_is_closed_last_moves_no_sign_ahead() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/first", "");
    let up = watch(&shell, "up", "a keel://demo/d");
    shell.write("bytes", noise(1, 20));
    up.signal(Signal::STOP);
    shell.script("{ echo started; sleep 0.1; mkdir a/run; cat bytes > a/run/out; touch a/done; } > a/log");
    up.signal(Signal::CONT);
    eventually("the sign is saved", || in_keel(&shell, "d/done").is_some());
    assert_eq!(shell.run("ls keel://demo/d/run"), "d/run/out\n");
}

#[test]
fn a_file_that_was_linked_in_while_open_comes_before_the_next() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/first", "");
    let _up = watch(&shell, "up", "--every 1h a keel://demo/d");
    shell.write("draft", "rows\n");
    let draft = File::options().append(true).open(shell.path("draft")).unwrap();
    shell.script("ln draft a/out; touch a/linked");
    eventually("the link has been noticed", || in_keel(&shell, "d/linked").is_some());
    drop(draft);
    shell.write("a/done", "");
    eventually("the sign is saved", || in_keel(&shell, "d/done").is_some());
    assert_eq!(shell.run("cat keel://demo/d/out"), "rows\n");
}

#[test]
fn a_plain_sync_or_copy_keeps_the_order_in_each_direction() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/out", noise(1, 20));
    shell.script("sleep 0.1; touch a/empty; cd a; seq 20 | split -l 1; sleep 0.1; echo out > done");
    for (name, copy) in [("synced", "sync"), ("copied", "cp -r")] {
        shell.run(&format!("{copy} a keel://demo/{name}"));
        shell.run(&format!("{copy} keel://demo/{name} keel://demo/{name}-again"));
        let (done, out) = (shell.path(&format!("{name}/done")), shell.path(&format!("{name}/out")));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let began = Instant::now();
                while !done.exists() && !done.with_file_name("empty").exists() && began.elapsed() < PATIENCE {
                    std::thread::yield_now();
                }
                assert!(out.exists(), "{copy} has let the sign pass");
            });
            shell.run(&format!("{copy} keel://demo/{name}-again {name}"));
        });
    }
}

#[test]
fn a_watch_lets_nothing_pass_a_file_whose_name_cannot_be_stored() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir a; echo 1 > a/earlier; sleep 0.1; echo rows > a/$(printf 'out\\377'); sleep 0.1; touch a/done",
    );
    let _up = watch(&shell, "up", "a keel://demo/d");
    says(&shell, "up", "other changes are held back");
    assert_eq!(shell.run("ls keel://demo"), "hello.txt\n");
    shell.script("mv a/out* a/out");
    eventually("the sign is saved", || in_keel(&shell, "d/done").is_some());
    assert_eq!(shell.run("ls keel://demo/d"), "d/done\nd/earlier\nd/out\n");
}

/// The request that made each file's latest version.
fn requests(shell: &Shell, folder: &str, names: &[&str]) -> Vec<String> {
    let request_of = |name: &&str| {
        let json = shell.run(&format!("--json stat keel://demo/{folder}/{name}"));
        serde_json::from_str::<serde_json::Value>(&json).unwrap()["request"].as_str().unwrap().to_owned()
    };
    Vec::from_iter(names.iter().map(request_of))
}

/// Nothing on the disk tells which of these came first.
#[test]
fn all_that_one_pass_saves_appears_at_once() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/out", noise(1, 3));
    shell.script("cd a; echo out > done; seq 20 | split -l 1; sleep 0.1; chmod a-w out; ln -s out link");
    shell.script("keel sync a keel://demo/synced; keel cp -r a keel://demo/copied");
    shell.run("cp -r keel://demo/copied keel://demo/again");
    let up = watch(&shell, "up", "a keel://demo/watched");
    for folder in ["synced", "copied", "again", "watched"] {
        let made_by = requests(&shell, folder, &["out", "done", "xaa", "link"]);
        assert!(made_by.iter().all(|it| *it == made_by[0]), "{folder}: {made_by:?}");
    }

    // The output is added to after its marker.
    up.signal(Signal::STOP);
    shell.script("cd a; echo rows > log; sleep 0.1; touch finished; sleep 0.1; echo more >> log");
    up.signal(Signal::CONT);
    eventually("the sign is saved", || in_keel(&shell, "watched/finished").is_some());
    let made_by = requests(&shell, "watched", &["log", "finished"]);
    assert_eq!(made_by[0], made_by[1]);
}

#[test]
fn a_watch_sends_an_output_whose_close_it_has_not_heard_of() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/first", "");
    let _up = watch(&shell, "up", "a keel://demo/d");
    let mut out = File::create(shell.path("a/out")).unwrap();
    out.write_all(b"rows").unwrap();
    let _of_a_child = out.try_clone().unwrap();
    drop(out);
    shell.write("a/done", "");
    eventually("the sign is saved", || in_keel(&shell, "d/done").is_some());
    assert_eq!(shell.run("cat keel://demo/d/out"), "rows");
}

#[test]
fn a_file_that_cannot_be_copied_holds_back_its_pass() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let fails = |command: &str, code| {
        let output = shell.command(command).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(code) && said.contains("are held back"), "{command}: {said}");
    };
    shell.script(
        "mkdir a b; touch a/done; sleep 0.1; echo mine > a/out; echo theirs | keel cp - keel://demo/d/out",
    );
    fails("sync a keel://demo/d", 4);
    assert_eq!(shell.run("ls keel://demo/d"), "d/out\n");
    shell.script("! keel sync --keep-going a keel://demo/d; echo hers > b/out");
    assert_eq!(shell.run("ls keel://demo/d"), "d/done\nd/out\n");
    fails("sync keel://demo/d b", 4);
    assert!(!shell.path("b/done").exists());

    // Only the ring knows of this obstacle.
    shell.script("echo theirs | keel cp - keel://demo/e/out/x");
    assert!(!shell.command("cp -r a keel://demo/e").output().unwrap().status.success());
    assert_eq!(shell.run("ls -r keel://demo/e"), "e/out/x\n");
    shell.script("echo rows > a/$(printf 'bad\\377')");
    fails("cp -r a keel://demo/f", 1);
    assert_eq!(shell.run("ls keel://demo"), "d/\ne/\nhello.txt\n");
}

/// Starts a watch that downloads, and looks for `out` as soon as `done` is there.
fn has_output_when_done(shell: &Shell) -> bool {
    std::thread::scope(|scope| {
        let (done, out) = (shell.path("b/done"), shell.path("b/out"));
        let reader = scope.spawn(move || {
            eventually("the sign has arrived", || done.exists());
            out.exists()
        });
        let _down = watch(shell, "down", "keel://demo/d b");
        reader.join().unwrap()
    })
}
