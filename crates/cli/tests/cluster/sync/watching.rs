//! `keel sync --watch`. Scans are a day apart, so that only notices and the feed can carry a change.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;

use super::{CHANGED, noise, text};
use crate::harness::{Cluster, Process, eventually, succeeds};
use crate::projects::Shell;

/// Starts a watch, whose standard error goes to the file `log`, and waits for its first round.
pub fn watch(shell: &Shell, log: &str, arguments: &str) -> Process {
    let mut command = shell.command(&format!("sync --watch --scan-every 24h {arguments}"));
    let [out, log_file] =
        [format!("{log}.out"), log.into()].map(|name| File::create(shell.path(&name)).unwrap());
    let watch = Process(command.stdout(out).stderr(log_file).spawn().unwrap());
    says(shell, log, "watching for changes");
    watch
}

#[track_caller]
pub fn says(shell: &Shell, log: &str, words: &str) {
    eventually(&format!("the watch says {words:?}"), || text(shell, log).contains(words));
}

pub fn stop(mut watch: Process) -> Option<i32> {
    watch.signal(Signal::TERM);
    watch.0.wait().unwrap().code()
}

pub fn in_keel(shell: &Shell, name: &str) -> Option<Vec<u8>> {
    let output = shell.command(&format!("cat keel://demo/{name}")).output().unwrap();
    output.status.success().then_some(output.stdout)
}

/// Returns once the watch of `a` has made a round that began after this call.
fn pass_a_round(shell: &Shell, name: &str) {
    shell.write(&format!("a/{name}"), "");
    eventually("a new file is saved", || in_keel(shell, &format!("d/{name}")).is_some());
}

#[test]
fn every_kind_of_change_goes_up_and_comes_down_elsewhere() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a/old; for n in $(seq 12); do echo $n > a/old/$n; done");
    let up = watch(&shell, "up", "--every 0.2 --delete --exclude *.tmp a keel://demo/d");
    let down = watch(&shell, "down", "--delete keel://demo/d b");
    let state = |top| {
        shell.script(&format!(
            "cd {top}; find . -mindepth 1 ! -name '*.tmp' -printf '%p %y %m %l\\n' | sort; grep -r --exclude '*.tmp' '' . | sort"
        ))
    };
    for change in [
        "echo new > old/new; echo no > old/x.tmp",
        "mkdir -p x/y/z empty; echo deep > x/y/z/file",
        "echo more >> x/y/z/file; chmod 600 old/1; chmod 700 x; ln -s old/2 link",
        "mv x moved; echo after > moved/y/z/file",
        "mkdir x; echo again > x/file; echo later > moved/y/other",
        "rm -r moved; echo file > moved",
        "rm old/3; mkdir old/3; echo inside > old/3/file; rmdir empty",
        "mv old Old; echo saved > swap; mv swap Old/4",
    ] {
        shell.script(&format!("cd a; {change}"));
        let wanted = state("a");
        eventually(&format!("`{change}` has arrived"), || state("b") == wanted);
    }
    assert_eq!([stop(up), stop(down)], [Some(0); 2], "{}{}", text(&shell, "up"), text(&shell, "down"));
    assert_eq!(shell.read("b/Old/x.tmp"), None);
    assert!(shell.run("sync --delete --exclude *.tmp a keel://demo/d").contains("nothing to do"));
}

#[test]
fn each_version_of_a_file_that_is_being_written_is_a_state_that_it_had() {
    let cluster = Cluster::start();
    let (shell, is_done) = (Shell::new(&cluster), AtomicBool::new(false));
    shell.write("a/grows", noise(1, 3));
    shell.write("a/turns", vec![0; 3_000_000]);
    let up = watch(&shell, "up", "--every 0.2 a keel://demo/d");
    let down = watch(&shell, "down", "keel://demo/d b");
    let mut grows = File::options().append(true).open(shell.path("a/grows")).unwrap();
    let turns = File::options().write(true).open(shell.path("a/turns")).unwrap();
    let versions = |name| shell.json(&format!("log keel://demo/d/{name}"), "version");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // In every state of `turns`, its start has the count that its end has, or the next.
            for count in (1..150_000u64).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                grows.write_all(&count.to_le_bytes()).unwrap();
                [0, 2_999_992].iter().for_each(|at| turns.write_all_at(&count.to_le_bytes(), *at).unwrap());
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
        });
        eventually("the open file has five versions", || versions("grows").len() >= 5);
        is_done.store(true, Ordering::Relaxed);
    });
    // The files are still open, and a stop saves them too.
    assert_eq!([stop(up), stop(down)], [Some(0); 2], "{}{}", text(&shell, "up"), text(&shell, "down"));
    shell.script("diff -r a b");
    let read =
        |name, version| shell.command(&format!("cat --version {version} keel://demo/d/{name}")).output();
    for bytes in versions("grows").into_iter().map(|version| read("grows", version).unwrap().stdout) {
        assert!(bytes.len() >= 3_000_000 && shell.read("a/grows").unwrap().starts_with(&bytes));
    }
    for bytes in versions("turns").into_iter().map(|version| read("turns", version).unwrap().stdout) {
        let [start, end] = [0, 2_999_992].map(|at| u64::from_le_bytes(bytes[at..at + 8].try_into().unwrap()));
        assert!(start == end || start == end + 1, "a version mixes the states {start} and {end}");
    }
}

#[test]
fn a_file_waits_for_its_close_and_the_lag_is_told() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/first", "");
    let _up = watch(&shell, "up", "--json --every 1h a keel://demo/d");
    let mut half = File::create(shell.path("a/half.csv")).unwrap();
    half.write_all(b"a,b\n1,").unwrap();
    pass_a_round(&shell, "second");
    says(&shell, "up.out", r#""waiting":1"#);
    assert_eq!(in_keel(&shell, "d/half.csv"), None);
    half.write_all(b"2\n").unwrap();
    drop(half);
    eventually("the closed file is saved", || in_keel(&shell, "d/half.csv").is_some());
    assert_eq!(shell.json("log keel://demo/d/half.csv", "size"), [8]);
}

#[test]
fn a_conflict_holds_back_later_files_and_a_doubt_only_its_own() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a/most; for n in $(seq 9); do echo $n > a/most/$n; done; echo mine > a/paper");
    let _up = watch(&shell, "up", "--json --every 0.2 --delete a keel://demo/d");
    shell.script("echo colleague | keel cp - keel://demo/d/paper; echo mine, and longer > a/paper");
    says(&shell, "up", CHANGED);
    shell.write("a/done", "");
    says(&shell, "up", "other changes are held back");
    let rounds = || text(&shell, "up.out").matches("lag_seconds").count();
    let before = rounds();
    eventually("it has tried again", || rounds() >= before + 2);
    assert_eq!(in_keel(&shell, "d/done"), None);
    shell.script("echo mine > a/paper");
    eventually("the sign is saved", || in_keel(&shell, "d/done").is_some());
    shell.script("mv a/most away");
    says(&shell, "up", "some changes are held back");
    pass_a_round(&shell, "new");
    assert_eq!(shell.run("cat keel://demo/d/paper keel://demo/d/most/9"), "colleague\n9\n");
}

#[test]
fn a_download_keeps_local_work_and_stays_in_its_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo one | keel cp - keel://demo/d/paper; echo safe > outside");
    let _down = watch(&shell, "down", "--delete keel://demo/d b");
    shell.script("echo work > b/paper; echo two | keel cp - keel://demo/d/paper");
    says(&shell, "down", CHANGED);
    let _forced = watch(&shell, "forced", "--delete --force --discard keel://demo/d c");
    shell.script("echo evil | keel cp --yes - keel://demo/d/../outside");
    says(&shell, "forced", "not safe as a local path");
    shell.script("keel rm keel://demo/d/../outside; echo | keel cp - keel://demo/d/last");
    eventually("the last file has come", || shell.read("c/last").is_some());
    says(&shell, "down", "other changes are held back");
    assert_eq!([text(&shell, "b/paper"), text(&shell, "outside")], ["work\n", "safe\n"]);
    assert_eq!(shell.read("b/last"), None);
    shell.script("mv b/paper work");
    eventually("the last file has come", || shell.read("b/last").is_some());
    assert_eq!(text(&shell, "b/paper"), "two\n");
}

#[test]
fn a_save_of_a_growing_file_that_the_record_missed_is_no_conflict_but_a_cut_is() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; printf 12 | tee a/log > a/cut; keel sync a keel://demo/d");
    shell.script("printf 123 | keel cp - keel://demo/d/log; printf 1 | keel cp - keel://demo/d/cut");
    shell.script("printf 34 >> a/log; sleep 0.1; printf 34 >> a/cut");
    assert_eq!(stop(watch(&shell, "up", "--exclude cut a keel://demo/d")), Some(0));
    let _up = watch(&shell, "up", "a keel://demo/d");
    says(&shell, "up", &format!("cut: {CHANGED}"));
    assert_eq!(shell.run("cat keel://demo/d/log keel://demo/d/cut"), "12341");
}

#[test]
fn a_watch_that_is_killed_before_its_answers_come_meets_no_conflict_with_itself() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; for n in $(seq 40); do echo first > a/$n; done");
    // The notes are emptied once the answers have come, which a test that is held up would miss. An open file keeps them.
    let open_notes = || {
        let mut files = fs::read_dir(shell.profile.folder().join("syncs")).unwrap().flatten();
        let notes = files.next().unwrap().path().with_extension("sent");
        File::options().create(true).append(true).open(notes).unwrap()
    };
    for (turn, change) in
        ["for n in $(seq 40); do echo two > a/$n; done", "rm a/1?"].iter().cycle().take(6).enumerate()
    {
        let up = watch(&shell, "up", "--every 0.1 --delete a keel://demo/d");
        assert!(!text(&shell, "up").contains("left alone"), "{}", text(&shell, "up"));
        let notes = open_notes();
        shell.script(change);
        eventually("a request is on its way", || notes.metadata().unwrap().len() > 0);
        drop(up);
        shell.script(&format!("for n in $(seq 40); do echo {turn} > a/$n; done"));
    }
    assert_eq!(stop(watch(&shell, "up", "--delete a keel://demo/d")), Some(0), "{}", text(&shell, "up"));
    shell.run("verify -r keel://demo/d --local a");
}

#[test]
fn a_watch_rides_out_an_outage_and_a_split() {
    let mut cluster = Cluster::start();
    let folder = tempfile::tempdir().unwrap();
    let (path, said) =
        (|name| folder.path().join(name), |name| fs::read_to_string(folder.path().join(name)).unwrap());
    fs::create_dir(path("a")).unwrap();
    fs::write(path("a/before"), "1").unwrap();
    let watches = [("up", "a", "keel://demo/d"), ("down", "keel://demo/d", "b")].map(|(log, from, to)| {
        let mut command = cluster.keel(&["sync", "--watch", "--scan-every", "24h", from, to]);
        command
            .current_dir(&folder)
            .stdout(std::process::Stdio::null())
            .stderr(File::create(path(log)).unwrap());
        let watch = Process(command.spawn().unwrap());
        eventually("the watch has begun", || said(log).contains("watching"));
        watch
    });
    cluster.kill_all();
    fs::write(path("a/during"), "2").unwrap();
    eventually("both have met the outage", || {
        ["up", "down"].iter().all(|log| said(log).contains("still trying"))
    });
    cluster.resume();
    eventually("both have seen its end", || {
        ["up", "down"].iter().all(|log| said(log).contains("answer again"))
    });
    succeeds(&mut cluster.keel(&["admin", "split", "--at", "demo/d/m", "--yes"]));
    fs::write(path("a/then"), "3").unwrap();
    eventually("all have come", || ["b/before", "b/during", "b/then"].iter().all(|name| path(name).exists()));
    assert_eq!(watches.map(stop), [Some(0); 2]);
}

#[test]
fn a_watch_ends_when_its_folder_is_replaced_and_refuses_what_cannot_change() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.fails("sync --watch a keel://demo/d", 3, "no such local folder");
    shell.write("a/only", "copy");
    let mut up = watch(&shell, "up", "--delete a keel://demo/d");
    shell.script("mv a away; mkdir a");
    assert_eq!(up.0.wait().unwrap().code(), Some(1));
    says(&shell, "up", "has been moved, removed or replaced");
    assert_eq!(shell.run("cat keel://demo/d/only"), "copy");
    shell.fails("sync --watch keel://demo@last/d b", 2, "never changes");
    shell.fails("sync --watch --every 0 a keel://demo/d", 2, "from 0.1s to 24h");
    shell.fails("sync --every 5s a keel://demo/d", 2, "--watch");
}

#[test]
fn a_stop_sends_what_no_notice_told_of_and_exits_as_a_sync_would() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; echo 1 | tee a/paper > a/log; ln a/log elsewhere");
    let up = watch(&shell, "up", "--every 0.2 a keel://demo/d");
    shell.script("echo colleague | keel cp - keel://demo/d/paper; echo 2 >> elsewhere");
    assert_eq!((stop(up), shell.run("cat keel://demo/d/log")), (Some(4), "1\n2\n".into()));
    says(&shell, "up", CHANGED);
}

#[test]
fn what_a_doubt_holds_back_stays_held_however_many_new_files_come() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a/most new; for n in 1 2 3; do echo $n > a/most/$n; done; cd new; touch $(seq 9)");
    let _up = watch(&shell, "up", "--every 0.2 --delete a keel://demo/d");
    shell.script("mv a/most away");
    says(&shell, "up", "some changes are held back");
    shell.script("mv new a");
    pass_a_round(&shell, "first");
    shell.script("mkdir a/most");
    ["second", "third"].iter().for_each(|name| pass_a_round(&shell, name));
    assert!(in_keel(&shell, "d/most/3").is_some());
}

#[test]
fn a_renamed_file_keeps_its_old_name_until_the_new_one_has_arrived() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/old", noise(1, 1));
    let _up = watch(&shell, "up", "--json --every 10s --delete a keel://demo/d");
    shell.script("keel project set demo --quota 1B; echo more >> a/old; mv a/old a/new");
    says(&shell, "up", "quota");
    let rounds = || text(&shell, "up.out").matches("lag_seconds").count();
    eventually("it has tried again", || rounds() >= 5);
    assert!(in_keel(&shell, "d/old").is_some());
    shell.run("project set demo --quota unlimited");
    eventually("the old name has gone", || in_keel(&shell, "d/old").is_none());
    assert!(in_keel(&shell, "d/new") == shell.read("a/new"));
}

#[test]
fn an_excluded_file_is_no_lag() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a");
    let _up = watch(&shell, "up", "--json --every 1h --exclude *.tmp a keel://demo/d");
    let _open = File::create(shell.path("a/frame.tmp")).unwrap();
    shell.script("mkdir a/next");
    let rounds =
        || Vec::from_iter(text(&shell, "up.out").lines().filter(|it| it.contains("lag_")).map(String::from));
    eventually("a second round has ended", || rounds().len() >= 2);
    assert!(rounds()[1].contains(r#""waiting":0"#), "{:?}", rounds());
}

#[test]
fn a_rotated_log_goes_through_two_private_projects() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create --private --no-recovery-key one; keel project create --private --no-recovery-key two");
    shell.write("a/log", noise(1, 3));
    let watches = [
        watch(&shell, "up", "--every 0.2 --delete a keel://one/d"),
        watch(&shell, "across", "--delete keel://one/d keel://two/d"),
        watch(&shell, "down", "--delete keel://two/d b"),
    ];
    for change in [
        "echo more >> log",
        "mv log log.1; echo new > log",
        "cp log log.2; : > log; ln log.1 same",
        "rm log.1",
    ] {
        shell.script(&format!("cd a; {change}"));
        eventually(&format!("`{change}` has arrived"), || {
            shell.script("diff -rq a b || echo not yet").is_empty()
        });
    }
    assert_eq!(watches.map(stop), [Some(0); 3]);
}

#[test]
fn a_moved_file_keeps_its_old_name_while_the_new_one_waits_for_its_turn() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/run.tmp", "1");
    let _up = watch(&shell, "up", "--every 1h --delete a keel://demo/d");
    shell.script("mkdir done; ln a/run.tmp done/run.csv");
    let open = File::options().append(true).open(shell.path("done/run.csv")).unwrap();
    shell.script("touch done/run.csv; mv done a; rm a/run.tmp; sleep 2");
    ["first", "second"].iter().for_each(|name| pass_a_round(&shell, name));
    assert!(in_keel(&shell, "d/run.tmp").or(in_keel(&shell, "d/done/run.csv")).is_some());
    drop(open);
    eventually("the new name has come", || in_keel(&shell, "d/done/run.csv").is_some());
    eventually("the old name has gone", || in_keel(&shell, "d/run.tmp").is_none());
}

#[test]
fn a_moved_file_keeps_its_old_name_while_it_is_rewritten_too_fast_to_be_saved() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/before", noise(1, 8));
    let _up = watch(&shell, "up", "--every 3 --delete a keel://demo/d");
    let file = File::options().read(true).write(true).open(shell.path("a/before")).unwrap();
    let mut python = std::process::Command::new("python3");
    let program = "import os\nwhile True: os.pwrite(0, os.urandom(16), 0)";
    let writer = Process(python.args(["-c", program]).stdin(file).spawn().unwrap());
    eventually("the writer is at work", || shell.read("a/before").unwrap()[..16] != noise(1, 1)[..16]);
    shell.script("mv a/before a/after");
    for turn in 0..10 {
        shell.script("sleep 1");
        pass_a_round(&shell, &turn.to_string());
        assert!(in_keel(&shell, "d/before").or_else(|| in_keel(&shell, "d/after")).is_some());
    }
    drop(writer);
    eventually("the old name has gone", || in_keel(&shell, "d/before").is_none());
    assert!(in_keel(&shell, "d/after").is_some());
}

#[test]
fn what_a_watch_has_held_back_is_held_by_the_next_sync() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a/most new; for n in 1 2 3; do echo $n > a/most/$n; done; cd new; touch $(seq 9)");
    let up = watch(&shell, "up", "--delete a keel://demo/d");
    shell.script("mv a/most away");
    says(&shell, "up", "some changes are held back");
    shell.script("mv new a");
    assert_eq!(stop(up), Some(4));
    shell.fails("sync --delete a keel://demo/d", 4, "a watch has already held back");
    shell.script(
        "mv away a/most; keel sync a keel://demo/d; rm -r a/most; keel sync --delete a keel://demo/d",
    );
}

#[test]
fn deletes_add_up_unless_new_files_make_up_for_them() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; cd a; touch 1 2 3 4");
    let start = || watch(&shell, "up", "--every 0.2 --delete a keel://demo/d");
    let remove = |name: u32| {
        shell.script(&format!("rm a/{name}"));
        eventually("the delete has arrived", || in_keel(&shell, &format!("d/{name}")).is_none());
    };
    let up = start();
    for name in 1..=4 {
        remove(name);
        pass_a_round(&shell, &(name + 4).to_string());
    }
    [5, 6].into_iter().for_each(remove);
    assert_eq!(stop(up), Some(0));
    let _up = start();
    shell.script("rm a/7");
    says(&shell, "up", "some changes are held back");
    assert!(in_keel(&shell, "d/7").is_some());
}

#[test]
fn a_watch_under_nohup_outlasts_its_terminal() {
    Shell::new(&Cluster::start()).script(
        "mkdir a; nohup keel sync --watch a keel://demo/d > log 2>&1 & until grep -q watching log; do sleep 0.1; kill -0 $!; done
         for n in 1 2 3; do kill -HUP $!; echo > a/$n; until grep -q d/$n log; do sleep 0.1; kill -0 $!; done; done
         kill $!; wait $!",
    );
}

#[test]
fn a_watch_whose_reader_has_left_makes_its_last_scan() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; echo 1 > a/log; ln a/log elsewhere; keel sync a keel://demo/d");
    let mut command = shell.command("sync --watch --scan-every 24h a keel://demo/d");
    command.stdout(std::process::Stdio::piped()).stderr(File::create(shell.path("up")).unwrap());
    let mut up = Process(command.spawn().unwrap());
    says(&shell, "up", "watching for changes");
    // No notice tells of this write.
    shell.script("echo 2 >> elsewhere");
    drop(up.0.stdout.take());
    eventually("the watch has ended", || {
        shell.script("mktemp -p a");
        up.0.try_wait().unwrap().is_some()
    });
    assert_eq!(
        (up.0.wait().unwrap().code(), shell.run("cat keel://demo/d/log")),
        (Some(141), "1\n2\n".into())
    );
}

#[test]
fn files_that_were_moved_or_replaced_do_not_add_up_as_deletes() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a/1; for n in $(seq 20); do echo $n > a/1/$n; done");
    let _up = watch(&shell, "up", "--every 3 --delete a keel://demo/d");
    for change in [
        "mkdir 2; mv 1/* 2",
        "rm 2/1",
        "cp -r 2 3",
        "rm 2/*",
        "rm 3/2",
        "mkdir 4; for n in $(seq 10 20); do gzip < 3/$n > 4/$n; done; rm 3/??",
        "rm 3/3",
    ] {
        shell.script(&format!("cd a; {change}"));
        eventually(&format!("`{change}` has arrived"), || {
            assert!(!text(&shell, "up").contains("held back"), "{change}: {}", text(&shell, "up"));
            shell.script("keel diff a keel://demo/d || echo not yet").is_empty()
        });
    }
}

#[test]
fn a_file_that_is_moved_twice_keeps_its_old_name_while_it_waits() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/first", "1");
    let _up = watch(&shell, "up", "--every 1h --delete a keel://demo/d");
    shell.script("mkdir second; ln a/first second/run");
    let open = File::options().append(true).open(shell.path("second/run")).unwrap();
    for (turn, change) in
        ["touch second/run; mv second a; rm a/first", "touch a/second/run; mv a/second a/third"]
            .iter()
            .enumerate()
    {
        shell.script(&format!("{change}; sleep {}", 2 + 8 * turn));
        pass_a_round(&shell, &turn.to_string());
    }
    assert!(["d/first", "d/second/run", "d/third/run"].iter().any(|name| in_keel(&shell, name).is_some()));
    drop(open);
    eventually("the old name has gone", || in_keel(&shell, "d/first").is_none());
    assert!(in_keel(&shell, "d/third/run").is_some());
}

#[test]
fn no_name_is_both_a_file_and_a_folder_while_deletes_wait() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a/folder; cd a; touch 1 2 3 file folder/part; keel sync . keel://demo/d");
    let _up = watch(&shell, "up", "--every 1h --delete a keel://demo/d");
    let log = File::create(shell.path("a/log")).unwrap();
    shell.script("cd a; rm -r file folder; mkdir file; echo 1 > file/part; echo 2 > folder");
    ["first", "second"].iter().for_each(|name| pass_a_round(&shell, name));
    eventually("the new folder has come", || in_keel(&shell, "d/file/part").is_some());
    assert_eq!([in_keel(&shell, "d/file"), in_keel(&shell, "d/folder")], [None, None]);
    drop(log);
    eventually("the new file has come", || in_keel(&shell, "d/folder").is_some());
    assert_eq!(in_keel(&shell, "d/folder/part"), None);
}

#[test]
fn a_file_keeps_its_old_name_while_it_waits_however_it_is_moved_on() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("a/first", "1");
    let _up = watch(&shell, "up", "--every 1h --delete a keel://demo/d");
    // A new link to an open file waits for its turn.
    let _open = File::options().append(true).open(shell.path("a/first")).unwrap();
    for (turn, change) in
        ["ln a/first a/second; rm a/first; sleep 2", "ln a/second a/third; rm a/second; sleep 10"]
            .iter()
            .enumerate()
    {
        shell.script(change);
        pass_a_round(&shell, &turn.to_string());
    }
    assert!(["d/first", "d/second", "d/third"].iter().any(|name| in_keel(&shell, name).is_some()));
}

/// US1. As in a WAV or HDF5 file, the header tells how much follows.
#[test]
fn a_file_whose_header_changes_as_it_grows_is_sent_while_it_does() {
    let cluster = Cluster::start();
    let (shell, is_done) = (Shell::new(&cluster), AtomicBool::new(false));
    let start = [&12_000_000_u64.to_le_bytes()[..], &noise(1, 12)[8..]].concat();
    shell.write("a/take", &start);
    let _up = watch(&shell, "up", "--every 0.2 a keel://demo/d");
    let take = File::options().write(true).open(shell.path("a/take")).unwrap();
    let versions = || shell.json("log keel://demo/d/take", "version");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for size in (1..10_000)
                .map(|turn| 12_000_000_u64 + 8 * turn)
                .take_while(|_| !is_done.load(Ordering::Relaxed))
            {
                take.write_all_at(&size.to_le_bytes(), size - 8).unwrap();
                take.write_all_at(&size.to_le_bytes(), 0).unwrap();
                std::thread::sleep(std::time::Duration::from_millis(30));
            }
        });
        eventually("the open file has four versions", || versions().len() >= 4);
        is_done.store(true, Ordering::Relaxed);
    });
    let last = shell.read("a/take").unwrap();
    for version in versions() {
        let bytes =
            shell.command(&format!("cat --version {version} keel://demo/d/take")).output().unwrap().stdout;
        let told = u64::from_le_bytes(bytes[..8].try_into().unwrap()) as usize;
        assert!(
            [told, told + 8].contains(&bytes.len()),
            "the header tells of {told} of {} bytes",
            bytes.len()
        );
        assert!(last[8..].starts_with(&bytes[8..]));
    }
}

/// US1. The journal is beside the file that the link leads to, so no round lists it.
#[test]
fn a_watch_names_a_file_that_it_cannot_read_in_one_state() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    shell.script("mkdir a; ln -s ../x.db a; echo old page > x.db-journal");
    let _up = watch(&shell, "up", "--every 0.2 --follow-links a keel://demo/d");
    says(&shell, "up", "keel://demo/d/x.db: its log");
}

/// US2 and US3.
#[test]
fn a_watch_that_keeps_going_holds_nothing_back_and_saves_no_file_more_often_than_asked() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; echo 0 > a/preview; echo rows > a/$(printf 'bad\\377')");
    shell.script("echo mine > a/paper; echo theirs | keel cp - keel://demo/d/paper");
    let up = watch(&shell, "up", "--keep-going --every 1h a keel://demo/d");
    for frame in ["1", "2", "3"] {
        shell.write("a/preview", frame);
        pass_a_round(&shell, frame);
    }
    assert_eq!(shell.run("cat keel://demo/d/preview"), "0\n");
    assert_eq!((stop(up), shell.run("cat keel://demo/d/preview")), (Some(1), "3".into()));
}

/// US7.
#[test]
fn a_watch_outlasts_a_profile_that_cannot_be_written() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write(
        "script",
        "mkdir laptop; mount -t tmpfs -o size=4m disk laptop; cp -a $KEEL_HOME laptop/profile
         echo 1 | keel cp - keel://demo/d/1
         KEEL_HOME=$PWD/laptop/profile keel sync --watch keel://demo/d laptop/in > log 2>&1 & watch=$!
         trap 'kill $watch' EXIT
         waits_for() { until \"$@\"; do kill -0 $watch; sleep 0.1; done; }
         waits_for grep -q watching log
         ! cat /dev/zero > laptop/filler
         echo 2 | keel cp - keel://demo/d/2; waits_for grep -q 'cannot write to the profile' log
         rm laptop/filler; echo 3 | keel cp - keel://demo/d/3
         waits_for test -e laptop/in/2 -a -e laptop/in/3",
    );
    shell.script("timeout 200 unshare --mount sh -ex script");
}

/// US4.
#[test]
fn a_watch_goes_on_once_its_project_is_accepted() {
    let cluster = Cluster::start();
    let (owner, member) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.run("project create trial --private --no-recovery-key");
    owner.run(&format!("share trial {} --right write", member.profile.key().public()));
    member.write("a/frame", "1");
    let mut command = member.command("sync --watch a keel://trial/d");
    command.stdout(std::process::Stdio::null()).stderr(File::create(member.path("up")).unwrap());
    let _up = Process(command.spawn().unwrap());
    says(&member, "up", "keel project accept");
    member.run("project accept trial --unchecked");
    eventually("the frame is saved", || {
        owner.command("stat keel://trial/d/frame").output().unwrap().status.success()
    });
}
