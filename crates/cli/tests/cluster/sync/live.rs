//! A plain `sync` or `cp -r` of a folder in which jobs are running copies no marker without its output.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::Signal;

use super::watching::{in_keel, stop};
use super::{paused_after_its_plan, resume, text};
use crate::harness::{Cluster, eventually};
use crate::projects::Shell;

/// So many files lie between the outputs and the markers that several jobs end while they are listed.
const BETWEEN: usize = 2500;

fn fill(shell: &Shell) {
    (0..BETWEEN).for_each(|n| shell.write(&format!("up/m/{}/{n}", n % 50), "x"));
    shell.script("mkdir -p up/a up/z");
}

/// Runs one `job` after another for as long as `copy` takes.
fn beside(job: impl Fn(usize) + Sync, copy: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let has_ended = AtomicBool::new(false);
    job(0);
    std::thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !has_ended.load(Ordering::Relaxed)).for_each(&job));
        let _stop = Stop(&has_ended);
        copy();
    });
}

fn run_job(top: &Path, name: &str) {
    let draft = top.with_file_name("draft");
    fs::write(top.join("a").join(name), name).unwrap();
    fs::write(top.join("z").join(name), "").unwrap();
    fs::write(&draft, name).and_then(|()| fs::rename(&draft, top.join("z/latest"))).unwrap();
    std::os::unix::fs::symlink(name, &draft).and_then(|()| fs::rename(&draft, top.join("z/link"))).unwrap();
    std::thread::sleep(Duration::from_millis(3));
}

/// Each marker in `top/z` has its output in `top/a`.
fn require_outputs(top: &Path, how: &str) {
    let markers = Vec::from_iter(fs::read_dir(top.join("z")).unwrap().map(Result::unwrap));
    assert!(!markers.is_empty());
    for marker in markers {
        let job = match marker.file_name().to_str().unwrap() {
            "latest" => fs::read_to_string(marker.path()).unwrap(),
            "link" => fs::read_link(marker.path()).unwrap().display().to_string(),
            name => name.into(),
        };
        let output = fs::read_to_string(top.join("a").join(&job)).ok();
        assert_eq!(output, Some(job), "{how} has copied {:?} without its output", marker.file_name());
    }
}

#[test]
fn an_upload_finds_the_outputs_of_jobs_that_end_while_it_lists() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    fill(&shell);
    let top = shell.path("up");
    for (nth, copy) in ["sync", "cp -r", "publish"].into_iter().enumerate() {
        let upload = || _ = shell.run(&format!("{copy} up keel://demo/{nth}"));
        beside(|job| run_job(&top, &format!("{nth}-{job}")), upload);
        shell.run(&format!("cp -r --exclude /m keel://demo/{nth} down{nth}"));
        require_outputs(&shell.path(&format!("down{nth}")), copy);
        shell.script("rm up/a/* up/z/*");
    }
}

#[test]
fn a_sync_with_little_to_do_finds_them_too() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    fill(&shell);
    shell.script("sleep 3.5; keel sync up keel://demo/d");
    let top = shell.path("up");
    beside(|job| run_job(&top, &job.to_string()), || _ = shell.run("sync up keel://demo/d"));
    shell.run("cp -r --exclude /m keel://demo/d down");
    require_outputs(&shell.path("down"), "sync");
    shell.script("keel sync up keel://demo/d; keel verify -r keel://demo/d --local up");
}

#[test]
fn a_status_that_changes_after_the_listing_does_not_go_without_its_output() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    fill(&shell);
    shell.script("sleep 0.1; printf running > up/status; sleep 3.5");
    let sync = paused_after_its_plan(&shell, "up keel://demo/d");
    shell.script("echo rows > up/a/out; printf done > up/status");
    assert_eq!(resume(sync), Some(0));
    shell.run("cp -r --exclude /m keel://demo/d down");
    assert_eq!(text(&shell, "down/status") == "done", shell.path("down/a/out").exists());
}

/// US5. The first scan finds the status, so no notice has told of it.
#[test]
fn nor_does_it_when_a_watch_starts_with_a_backlog() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    fill(&shell);
    shell.script("sleep 0.1; printf running > up/status; ln -s running up/link; sleep 3.5");
    let watch = paused_after_its_plan(&shell, "--watch up keel://demo/d");
    shell.script("echo rows > up/a/out; printf done > draft; mv draft up/status; ln -s done draft; mv -T draft up/link");
    watch.signal(Signal::CONT);
    eventually("the output is saved", || in_keel(&shell, "d/a/out").is_some());
    assert_eq!(stop(watch), Some(0));
    let made_by = |name| shell.json(&format!("log keel://demo/d/{name}"), "request").remove(0);
    assert_eq!([made_by("status"), made_by("link")], [made_by("a/out"), made_by("a/out")]);
}

/// UP12. The outputs are old, so the round holds none of them in memory.
#[test]
fn a_file_that_gets_a_new_mode_time_or_link_during_a_round_goes_with_its_marker() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    fill(&shell);
    shell.script("cd up/z; for n in 1 2 3; do echo rows > $n; done; sleep 0.1; touch done; sleep 3.5");
    let watch = paused_after_its_plan(&shell, "--watch up keel://demo/d");
    shell.script("chmod g+w up/z/1; touch up/z/2; ln up/z/3 backup");
    watch.signal(Signal::CONT);
    eventually("the marker is saved", || in_keel(&shell, "d/z/done").is_some());
    assert_eq!(stop(watch), Some(0));
    let first = |name| shell.json(&format!("log keel://demo/d/z/{name}"), "request").pop();
    assert_eq!(["1", "2", "3"].map(first), ["done"; 3].map(first));
}

/// UP13.
#[test]
fn a_database_whose_reader_ends_during_a_pass_goes_with_its_marker() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    fill(&shell);
    let mut database = b"SQLite format 3\0".to_vec();
    database.resize(4096, 0);
    shell.write("up/z/r.db", database);
    shell.script("cd up/z; touch r.db-wal; echo index > r.db-shm; sleep 0.1; touch done; sleep 3.5");
    let watch = paused_after_its_plan(&shell, "--watch up keel://demo/d");
    shell.script("rm up/z/r.db-wal up/z/r.db-shm; chmod g+w up/z/r.db");
    watch.signal(Signal::CONT);
    eventually("the marker is saved", || in_keel(&shell, "d/z/done").is_some());
    assert_eq!(stop(watch), Some(0));
    let first = |name| shell.json(&format!("log keel://demo/d/z/{name}"), "request").pop();
    assert_eq!(first("r.db"), first("done"));
}

#[test]
fn a_download_finds_the_outputs_that_one_ring_gets_while_it_lists_another() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    fill(&shell);
    shell.script("keel cp -r up keel://demo/d; keel admin split --at demo/d/n --yes");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut options = keel::Options::default();
    options.profile = Some(shell.profile.folder().into());
    let project =
        runtime.block_on(async { keel::Keel::open_with(options).await?.project("demo").await }).unwrap();
    let save = |path: String, text: String| {
        runtime.block_on(project.write(&path, text, keel::Condition::Always)).unwrap();
    };
    let job = |job: usize| {
        save(format!("d/a/{job}"), job.to_string());
        save(format!("d/z/{job}"), String::new());
    };
    beside(job, || {
        for (nth, copy) in ["sync", "cp -r"].repeat(5).into_iter().enumerate() {
            shell.run(&format!("{copy} --exclude /m keel://demo/d down{nth}"));
            require_outputs(&shell.path(&format!("down{nth}")), copy);
        }
    });
}
