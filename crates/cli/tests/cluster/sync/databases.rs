//! An old log never stays beside a newer database.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use super::watching::{in_keel, stop, watch};
use super::{noise, paused_after_its_plan, resume};
use crate::harness::{Cluster, Process, eventually};
use crate::projects::Shell;

/// Adds as many rows as each line of its input says, or makes a checkpoint for none. It closes the database when that ends.
const PROGRAM: &str = "
import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute('pragma journal_mode = wal')
db.execute('create table if not exists samples (note)')
for line in sys.stdin:
    for _ in range(int(line)):
        db.execute('insert into samples values (?)', ('x' * 100,))
    if not int(line):
        db.execute('pragma wal_checkpoint')
    print(flush=True)
db.close()";

struct Database(Process);

impl Database {
    fn open(shell: &Shell, folder: &str) -> Self {
        fs::create_dir_all(shell.path(folder)).unwrap();
        let mut python = Command::new("python3");
        python.args(["-c", PROGRAM]).arg(shell.path(folder).join("samples.db"));
        Self(Process(python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()))
    }

    fn add(&mut self, rows: u32) {
        writeln!(self.0.0.stdin.as_mut().unwrap(), "{rows}").unwrap();
        BufReader::new(self.0.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    }

    fn close(mut self) {
        assert!(self.0.0.wait().unwrap().success());
    }
}

/// It opens a copy, since even a reader changes the files.
fn rows(shell: &Shell, folder: &str) -> String {
    shell.script(&format!(
        "rm -rf copy; cp -r {folder} copy
         python3 -c 'import sqlite3; print(*sqlite3.connect(\"copy/samples.db\").execute(\"select count(*) from samples\").fetchone())'"
    ))
}

#[test]
fn a_database_that_was_open_during_one_sync_comes_back_with_all_its_rows() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let all = "keel sync lab keel://demo/lab; keel sync keel://demo/lab keel://demo/too; keel sync keel://demo/too back";
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    shell.script(&format!("seq 99 | tee lab/travel > lab/travel-journal; {all}"));
    assert_eq!(rows(&shell, "back"), "10\n");
    database.add(200);
    database.close();
    shell.script(&format!("rm lab/travel-journal; {all}; keel sync keel://demo/lab new"));
    assert_eq!([rows(&shell, "back"), rows(&shell, "new")], ["210\n"; 2]);
    assert_eq!(shell.script("ls back"), "samples.db\ntravel\ntravel-journal\n");
    let said = shell.script("keel sync lab keel://demo/lab 2>&1");
    assert!(said.contains("keeps 1 file that the source has removed, such as travel-journal"), "{said}");
}

#[test]
fn a_watch_takes_a_closed_databases_log_away() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    let up = watch(&shell, "up", "--every 0.2 lab keel://demo/lab");
    let down = watch(&shell, "down", "keel://demo/lab back");
    eventually("the log has arrived", || shell.read("back/samples.db-wal").is_some());
    database.add(200);
    database.close();
    eventually("the log has gone", || shell.script("ls back") == "samples.db\n");
    assert_eq!([stop(up), stop(down)], [Some(0); 2]);
    assert_eq!(rows(&shell, "back"), "210\n");
}

#[test]
fn a_log_that_an_earlier_sync_left_goes_though_its_database_is_the_same() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    shell.run("sync lab keel://demo/lab");
    database.add(200);
    database.close();
    // DV5.
    shell.script("if keel cp - keel://demo/lab/samples.db < lab/samples.db 2> said; then false; fi; grep 'old log' said");
    shell
        .script("keel cp lab/samples.db keel://demo/new; keel mv keel://demo/new keel://demo/lab/samples.db");
    shell.fails("verify -r keel://demo/lab --local lab", 7, "a download would differ");
    shell.script("keel sync lab keel://demo/lab; keel verify -r keel://demo/lab --local lab");
    assert_eq!(in_keel(&shell, "lab/samples.db-wal"), None);
}

/// DV6.
#[test]
fn a_database_and_its_log_are_saved_though_a_split_parts_them() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    shell.run("sync lab keel://demo/lab");
    shell.run("admin split --at demo/lab/samples.db- --yes");
    let sync = "keel sync lab keel://demo/lab; keel verify -r keel://demo/lab --local lab";
    database.add(200);
    database.close();
    shell.script(sync);
    assert_eq!(in_keel(&shell, "lab/samples.db-wal"), None);
    let mut database = Database::open(&shell, "lab");
    database.add(5);
    shell.script("keel cp -r lab keel://demo/lab; keel verify -r keel://demo/lab --local lab");
}

#[test]
fn a_database_is_not_replaced_beside_a_log_that_holds_someones_work() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let both = "keel sync lab keel://demo/lab; keel sync keel://demo/lab back";
    Database::open(&shell, "lab").close();
    shell.script(both);
    let mut killed = Database::open(&shell, "back");
    killed.add(3);
    drop(killed);
    shell.script(both);
    let mut database = Database::open(&shell, "lab");
    database.add(200);
    database.close();
    shell.run("sync lab keel://demo/lab");
    shell.fails("sync keel://demo/lab back", 4, "only the destination has this database's log");
    assert_eq!(rows(&shell, "back"), "3\n");
    shell.script("keel sync --force keel://demo/lab back; ls back/.keel-kept-*/*wal*");
    assert_eq!(rows(&shell, "back"), "200\n");
}

#[test]
fn no_log_is_put_beside_a_database_that_is_left_alone() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut theirs = Database::open(&shell, "lab");
    theirs.add(10);
    shell.script("keel sync lab keel://demo/lab; keel sync keel://demo/lab back");
    let mut mine = Database::open(&shell, "back");
    mine.add(200);
    mine.close();
    shell.fails("sync keel://demo/lab back", 4, "a database and its logs go together");
    assert_eq!(rows(&shell, "back"), "210\n");
    shell.run("sync --force keel://demo/lab back");
    assert_eq!(rows(&shell, "back"), "10\n");
}

#[test]
fn no_database_is_replaced_under_a_log_that_is_left_alone() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut theirs = Database::open(&shell, "lab");
    theirs.add(10);
    shell.script("keel sync lab keel://demo/lab; keel sync keel://demo/lab back; cp back/samples.db before");
    let mut killed = Database::open(&shell, "back");
    killed.add(3);
    drop(killed);
    theirs.close();
    let mut theirs = Database::open(&shell, "lab");
    theirs.add(200);
    shell.run("sync lab keel://demo/lab");
    shell.fails("sync keel://demo/lab back", 4, "a database and its logs go together");
    shell.script("cmp before back/samples.db");
    assert_eq!(rows(&shell, "back"), "13\n");
}

#[test]
fn no_database_is_replaced_beside_an_excluded_log() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    shell.run("sync lab keel://demo/lab");
    database.add(200);
    database.close();
    shell.fails("sync --exclude *-wal lab keel://demo/lab", 4, "samples.db-wal is not copied");
    shell.run("rm keel://demo/lab/samples.db-wal");
    shell.script("keel sync --exclude '*-wal' lab keel://demo/lab; keel sync keel://demo/lab back");
    assert_eq!(rows(&shell, "back"), "210\n");
}

#[test]
fn a_copy_takes_an_old_log_away_in_each_direction() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    let all = "keel cp -r lab keel://demo/lab; keel cp -r keel://demo/lab keel://demo/too; keel cp -r keel://demo/too back";
    shell.script(&format!("{all}; keel cp -r lab keel://demo/one; keel cp -r keel://demo/one one"));
    assert_eq!(rows(&shell, "back"), "10\n");
    database.add(200);
    database.close();
    shell.script(&format!(
        "{all}; keel cp lab/samples.db keel://demo/one/; keel cp keel://demo/one/samples.db one"
    ));
    assert_eq!([rows(&shell, "back"), rows(&shell, "one")], ["210\n"; 2]);
    assert_eq!(shell.script("ls back; keel ls keel://demo/one"), "samples.db\none/samples.db\n");
}

#[test]
fn a_database_is_not_replaced_if_its_log_is_refused() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    shell.run("sync lab keel://demo/lab");
    database.close();
    let mut database = Database::open(&shell, "lab");
    database.add(400);
    shell.run("project set demo --quota 1MB");
    let saved = in_keel(&shell, "lab/samples.db");
    shell.fails("sync lab keel://demo/lab", 6, "quota");
    shell.fails("cp -r lab keel://demo/lab", 6, "quota");
    assert!(in_keel(&shell, "lab/samples.db") == saved);
    shell.script("keel project set demo --quota unlimited; keel sync lab keel://demo/lab; keel sync keel://demo/lab back");
    assert_eq!(rows(&shell, "back"), "410\n");
}

/// US6. No notice tells of the index, so a scan takes that while the others wait for their turn.
#[test]
fn a_scan_takes_no_database_without_its_log() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "lab");
    database.add(10);
    // An open file that has just changed would be given a turn of its own.
    shell.script("keel sync lab keel://demo/lab; sleep 3.5");
    let mut command = shell.command("sync --watch --every 1h --scan-every 0.3 lab keel://demo/lab");
    let up = Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    shell.write("lab/first", "");
    eventually("the watch has begun", || in_keel(&shell, "lab/first").is_some());
    up.signal(Signal::STOP);
    [200, 0, 1].into_iter().for_each(|rows| database.add(rows));
    shell.script("sleep 3.5");
    up.signal(Signal::CONT);
    eventually("the database is saved", || in_keel(&shell, "lab/samples.db") == shell.read("lab/samples.db"));
    drop(up);
    shell.run("sync keel://demo/lab back");
    assert_eq!(rows(&shell, "back"), "211\n");
}

/// XT2. The write is near the end, which both of the watch's readings have yet to reach.
#[test]
fn a_watch_saves_no_page_of_a_transaction_without_its_journal() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let committed = [b"SQLite format 3\0", &noise(1, 64)[16..]].concat();
    shell.write("lab/x.db", &committed);
    let mut command = shell.command("sync --watch --every 0.2 lab keel://demo/lab");
    let up = Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    stop_once_it_has_read(&up, 2_000_000);
    shell.write("lab/x.db-journal", "the old page");
    let file = File::options().write(true).open(shell.path("lab/x.db")).unwrap();
    file.write_all_at(b"uncommitted", 63_999_000).unwrap();
    up.signal(Signal::CONT);
    eventually("the journal is saved", || in_keel(&shell, "lab/x.db-journal").is_some());
    let first = shell.command("cat --version 1 keel://demo/lab/x.db").output().unwrap().stdout;
    let first_request = |name| shell.json(&format!("log keel://demo/lab/{name}"), "request").pop();
    assert!(first == committed || first_request("x.db") == first_request("x.db-journal"));
}

/// XT4. A listing never sees the journal beside the file that a link leads to.
#[test]
fn no_database_is_saved_without_a_log_that_the_listing_missed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut database = Database::open(&shell, "elsewhere");
    database.add(10);
    shell.script("mkdir lab; ln -s ../elsewhere/samples.db lab");
    for copy in ["sync", "cp -r"] {
        let said = shell.script(&format!("! keel {copy} --follow-links lab keel://demo/lab 2>&1"));
        assert!(said.contains("samples.db-wal was not listed"), "{said}");
    }
    assert_eq!(in_keel(&shell, "lab/samples.db"), None);
    shell.run("sync --exclude *-wal elsewhere keel://demo/as-asked");
    database.close();
    shell.script("keel sync --follow-links lab keel://demo/lab; keel sync keel://demo/lab back");
    assert_eq!(rows(&shell, "back"), "10\n");
}

/// XT1.
#[test]
fn each_old_log_of_duckdb_goes_with_its_database() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let database = |fill| [&b"checksumDUCK"[..], &[fill; 4084]].concat();
    let copy = "keel sync lab keel://demo/synced; keel cp -r lab keel://demo/copied; keel sync keel://demo/synced back";
    shell.write("lab/x", database(1));
    shell.script(&format!("echo old | tee lab/x.wal lab/x.wal.checkpoint > lab/x.wal.recovery; {copy}"));
    shell.write("lab/x", database(2));
    shell.script(&format!("rm lab/x.wal.*; echo new > lab/x.wal; {copy}"));
    assert_eq!(shell.script("ls back; keel ls keel://demo/copied"), "x\nx.wal\ncopied/x\ncopied/x.wal\n");
}

/// UP16. A transaction that is rolled back leaves the old bytes with a new time.
#[test]
fn a_download_takes_a_databases_new_time_together_with_its_new_log() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    let sync = "keel sync lab keel://demo/lab; keel sync keel://demo/lab back";
    shell.script(&format!("echo old > lab/x.db-journal; {sync}"));
    shell.script(&format!("touch -d '1 hour' lab/x.db; sleep 0.1; echo new > lab/x.db-journal; {sync}"));
    shell.script("diff -r lab back; [ $(stat -c %Y lab/x.db) = $(stat -c %Y back/x.db) ]");
}

/// UP17. Its first page, and so its header, is written last. With `--keep-going` only a database's parts share a request.
#[test]
fn a_new_database_goes_together_with_the_journal_of_its_first_transaction() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db-journal", "would empty it");
    shell.write("lab/x.db", [[0; 512], [1; 512]].concat());
    for (copy, to) in [("sync", "keel://demo/a"), ("cp -r", "keel://demo/b")] {
        shell.run(&format!("{copy} --keep-going lab {to}"));
        let made_by = |name| shell.json(&format!("log {to}/{name}"), "request");
        assert_eq!(made_by("x.db"), made_by("x.db-journal"), "{copy}");
    }
}

/// UP7. A reader's log is empty. The copy takes none, whether it came after the listing or was not asked for.
#[test]
fn a_readers_log_spares_no_old_log_at_the_destination() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    shell.script("echo old > lab/x.db-wal; keel cp -r lab keel://demo/lab; : > lab/x.db-wal");
    shell.run("cp lab/x.db keel://demo/lab/x.db");
    assert_eq!(in_keel(&shell, "lab/x.db-wal"), None);
}

/// UP8.
#[test]
fn a_database_that_is_there_holds_no_absent_file_back_and_gets_no_log() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    shell.script("keel cp -r lab keel://demo/lab; echo rows > lab/x.db-wal; touch lab/new1 lab/new2");
    shell.script("keel cp -r --if-absent lab keel://demo/lab || [ $? = 4 ]");
    assert_eq!(shell.run("ls keel://demo/lab/"), "lab/new1\nlab/new2\nlab/x.db\n");
}

/// UP9.
#[test]
fn a_database_from_an_earlier_state_keeps_no_later_log() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    shell.script(
        "keel sync lab keel://demo/lab; keel snapshot create demo good
         truncate -s 1024 lab/x.db; echo rows > lab/x.db-wal; keel sync lab keel://demo/lab",
    );
    for source in ["-r keel://demo@good/lab", "keel://demo@good/lab/x.db", "--version 1 keel://demo/lab/x.db"]
    {
        let left = shell.script(&format!("rm -rf back; cp -r lab back; keel cp {source} back/ >&2; ls back"));
        assert_eq!(left, "x.db\n", "{source}");
    }
}

/// UP11. One writer has changed the database's file, and the other only its log.
#[test]
fn of_two_syncs_that_race_with_different_parts_of_a_database_one_conflicts() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for (slow, quick) in [("file", "log"), ("log", "file")] {
        let url = format!("keel://demo/{slow}");
        let [file, log] = ["file", "log"].map(|writer| format!("{slow}/{writer}"));
        shell.write(&format!("{file}/x.db"), [&b"SQLite format 3\0"[..], &[0; 496]].concat());
        shell.script(&format!("keel sync {file} {url}; keel sync {url} {log}; keel sync {log} {url}"));
        shell.script(&format!("truncate -s 1024 {file}/x.db; echo rows > {log}/x.db-wal"));
        shell.write(&format!("{slow}/{slow}/large"), noise(slow.len() as u8, 60));
        shell.script(&format!("echo same > {slow}/{slow}/both; keel cp {slow}/{slow}/both {url}/both"));
        let first = paused_after_its_plan(&shell, &format!("{slow}/{slow} {url}"));
        let second = shell.command(&format!("sync {slow}/{quick} {url}")).output().unwrap().status.code();
        let mut codes = [resume(first), second];
        codes.sort();
        assert_eq!(codes, [Some(0), Some(4)], "{slow} first");
        let has_new_file = in_keel(&shell, &format!("{slow}/x.db")).unwrap().len() == 1024;
        assert_ne!(has_new_file, in_keel(&shell, &format!("{slow}/x.db-wal")).is_some());
    }
}

/// UP10a.
#[test]
fn a_restore_of_deleted_files_brings_back_no_log_of_an_older_database() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    let restored = "keel restore -r --yes keel://demo/lab >&2; keel ls keel://demo/lab/";
    shell.script("echo rows > lab/x.db-wal; keel sync lab keel://demo/lab; keel rm -r --yes keel://demo/lab");
    assert_eq!(shell.script(restored), "lab/x.db\nlab/x.db-wal\n");
    shell.script("rm lab/x.db-wal; truncate -s 1024 lab/x.db; keel cp -r --yes lab keel://demo/lab");
    assert_eq!(shell.script(restored), "lab/x.db\n");
}

/// VP2.
#[test]
fn an_old_version_of_a_database_keeps_a_log_that_it_has_had() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    shell.script(
        "echo one > lab/x.db-wal; keel sync lab keel://demo/lab; mkdir back
         echo two > lab/x.db-wal; keel sync lab keel://demo/lab
         truncate -s 1024 lab/x.db; echo new > lab/x.db-wal; keel sync lab keel://demo/lab",
    );
    for (version, left) in [(1, Some(b"one\n".to_vec())), (2, Some(b"two\n".to_vec())), (3, None)] {
        for to in ["back/", "keel://demo/back/"] {
            shell.run(&format!("cp --version {version} keel://demo/lab/x.db-wal {to}"));
            shell.run(&format!("cp --version 1 keel://demo/lab/x.db {to}"));
        }
        assert_eq!(shell.read("back/x.db-wal"), left);
        assert_eq!(in_keel(&shell, "back/x.db-wal"), left);
    }
}

/// VP3.
#[test]
fn a_watch_saves_a_database_that_keeps_being_touched() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let database = [b"SQLite format 3\0", &noise(1, 16)[16..]].concat();
    let names = ["lab/alone.db", "lab/x.db", "lab/x.db-wal"];
    names.iter().for_each(|name| shell.write(name, &database));
    shell.write("lab/other", "");
    let program =
        "import os, sys, time\nwhile True:\n  [os.utime(it) for it in sys.argv[1:]]; time.sleep(0.002)";
    let paths = names.map(|name| shell.path(name));
    let _toucher = Process(Command::new("python3").args(["-c", program]).args(&paths).spawn().unwrap());
    let time = || fs::metadata(&paths[0]).unwrap().modified().unwrap();
    let written = time();
    eventually("it is being touched", || time() != written);
    let mut command = shell.command("sync --watch lab keel://demo/lab");
    let _up = Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually("the other file is saved", || in_keel(&shell, "lab/other").is_some());
    for name in names {
        eventually(name, || in_keel(&shell, name).as_ref() == Some(&database));
    }
}

/// VP5. The rival's database and log come after the copy has looked for logs, while it reads.
#[test]
fn a_database_that_a_rival_has_just_added_holds_no_absent_file_back() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("lab/x.db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    shell.script("cp -r lab rival; echo rows > rival/x.db-wal");
    shell.write("lab/large", noise(1, 64));
    let mut command = shell.command("cp -r --if-absent lab keel://demo/lab");
    let copy = Process(command.stdout(Stdio::null()).spawn().unwrap());
    stop_once_it_has_read(&copy, 2_000_000);
    shell.script("keel cp -r --if-absent rival keel://demo/lab || [ $? = 4 ]");
    resume(copy);
    assert!(shell.run("ls keel://demo/lab/").starts_with("lab/large\nlab/x.db\n"));
}

fn stop_once_it_has_read(process: &Process, bytes: u64) {
    let bytes_read = || {
        let counts = fs::read_to_string(format!("/proc/{}/io", process.0.id())).unwrap();
        counts.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
    };
    while bytes_read() < bytes {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    process.signal(Signal::STOP);
}
