//! `keel sync` never destroys newer work, and never takes a new version for an old one.

mod databases;
mod histories;
mod large;
mod last_copy;
mod likeness;
mod live;
mod order;
mod passes;
mod secrets;
mod steps;
mod three_way;
mod watching;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use keel_proof::Hash;
use rustix::process::Signal;

use crate::harness::{Cluster, Process, eventually};
use crate::projects::Shell;

const CHANGED: &str = "left alone, because it has changed at the destination";
const NEVER_COPIED: &str = "no sync has copied it";

fn noise(seed: u8, megabytes: u32) -> Vec<u8> {
    (0..megabytes * 31_250).flat_map(|index| Hash::of("noise", &(seed, index)).0).collect()
}

fn text(shell: &Shell, name: &str) -> String {
    String::from_utf8(shell.read(name).unwrap()).unwrap()
}

/// Starts a sync, and pauses it once it has made its plan, which it shows by writing to its record. So it must be
/// the first sync of its folders, or find a new file on both sides. It may have got any distance past that point.
fn paused_after_its_plan(shell: &Shell, arguments: &str) -> Process {
    let records = || {
        let files = fs::read_dir(shell.profile.folder().join("syncs")).into_iter().flatten().flatten();
        let records = files.filter(|file| file.path().extension().is_none());
        Vec::from_iter(records.map(|file| file.metadata().unwrap().len()))
    };
    let before = records();
    let mut command = shell.command(&format!("sync --timeout 100 {arguments}"));
    let sync = Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually("the sync has its plan", || records() != before);
    sync.signal(Signal::STOP);
    sync
}

fn resume(mut sync: Process) -> Option<i32> {
    sync.signal(Signal::CONT);
    let status = sync.0.wait().unwrap();
    assert!(status.code().is_some(), "the sync was ended by {status}");
    status.code()
}

#[test]
fn a_change_at_the_destination_is_left_alone_in_either_direction() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir d; echo mine > d/paper; echo 1 > d/other; keel sync d keel://demo/d");
    shell.script("echo colleague | keel cp - keel://demo/d/paper");
    shell.fails("sync d keel://demo/d", 4, CHANGED);
    // The source is now the newer of the two, and the colleague's work is still not its to replace.
    shell.script("echo mine again > d/paper; echo 2 > d/other");
    shell.fails("sync -n d keel://demo/d", 4, CHANGED);
    shell.fails("sync --keep-going ./d/ keel://demo/d/", 4, CHANGED);
    assert_eq!(shell.run("cat keel://demo/d/paper keel://demo/d/other"), "colleague\n2\n");

    shell.script("keel sync keel://demo/d e; echo \"a day's work\" > e/paper");
    shell.fails("sync keel://demo/d e", 4, CHANGED);
    assert_eq!(text(&shell, "e/paper"), "a day's work\n");
    shell.script("touch -d @1 e/paper");
    shell.fails("sync keel://demo/d e", 4, CHANGED);
    assert_eq!(text(&shell, "e/paper"), "a day's work\n");
    shell.script("touch e/paper");
    // One record serves both directions, so the edit goes up.
    shell.run("sync e keel://demo/d");
    assert_eq!(shell.run("cat keel://demo/d/paper"), "a day's work\n");

    shell.script("chmod 600 e/other");
    shell.fails("sync keel://demo/d e", 4, CHANGED);
    shell.run("sync --force d keel://demo/d");
    shell.run("sync --force keel://demo/d e");
    shell.run("verify -r keel://demo/d --local e");
    assert_eq!(text(&shell, "e/paper"), "mine again\n");

    shell.script("keel sync keel://demo/d keel://demo/mirror; echo x | keel cp - keel://demo/mirror/paper");
    shell.fails("sync keel://demo/d keel://demo/mirror", 4, CHANGED);
}

#[test]
fn a_file_that_no_sync_has_copied_is_never_replaced() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir up down; echo source | tee up/older > up/newer; touch -d 2001-01-01 up/newer
         echo theirs > theirs; touch -d 1999-01-01 theirs
         keel cp theirs keel://demo/s/older; keel cp theirs keel://demo/s/newer; touch -d tomorrow up/older
         echo local | tee down/older > down/newer; touch -d 1990-01-01 down/older",
    );
    // The first sync has no record, and the second has one that lacks these names.
    for _ in 0..2 {
        shell.fails("sync up keel://demo/s", 4, NEVER_COPIED);
        assert_eq!(shell.run("cat keel://demo/s/older keel://demo/s/newer"), "theirs\ntheirs\n");
    }
    for _ in 0..2 {
        shell.fails("sync keel://demo/s down", 4, NEVER_COPIED);
        assert_eq!([text(&shell, "down/older"), text(&shell, "down/newer")], ["local\n", "local\n"]);
        shell.script("echo again | keel cp - keel://demo/s/newer");
    }
}

#[test]
fn a_file_that_a_program_has_open_to_write_is_neither_replaced_nor_deleted() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir d; echo 0 | tee d/replaced d/read > d/deleted; keel sync d keel://demo/d");
    shell.script("echo 1 > new; keel cp new keel://demo/d/replaced; keel cp new keel://demo/d/read; keel rm keel://demo/d/deleted");
    // The files are opened by a shell, since a descriptor of this process may live on in another test's child.
    let said = shell.script(
        "exec 3>>d/replaced 4>>d/deleted 5<d/read
         keel sync --keep-going --delete keel://demo/d d 3>&- 4>&- 2>&1 || echo exit $?
         echo late >&3; echo later >&4",
    );
    assert_eq!(shell.script("cat d/replaced d/deleted d/read || true"), "0\nlate\n0\nlater\n1\n");
    assert!(said.contains("exit 4") && said.contains("has it open to write"), "{said}");
}

#[test]
fn a_kept_file_that_was_written_to_is_reported_and_neither_uploaded_nor_deleted() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    // No state of a file has the digest in this name.
    shell.script("mkdir -p d/.keel-kept-$(id -u); echo 1 > d/a; (cd d/.keel-kept-*; echo late > 0.0.0.a)");
    shell.fails("sync d keel://demo/d", 4, "a program wrote to this file after");
    assert_eq!(shell.run("ls -r keel://demo/d"), "d/a\n");
    shell.fails("sync --delete --force keel://demo/d d", 4, "a program wrote to this file after");
    shell.script("rm d/.keel-kept-*/0.0.0.a; keel sync keel://demo/d d");
}

#[test]
fn a_first_sync_does_not_undo_a_newer_change_of_permissions() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir old; echo 1 > old/a; chmod 644 old/a; cp -a old new; chmod 600 new/a; keel cp -r new keel://demo/d");
    shell.fails("sync old keel://demo/d", 4, "no sync has copied it");
    assert_eq!(shell.script("keel cp -r keel://demo/d back >&2; stat -c %a back/a"), "600\n");
}

#[test]
fn an_upload_that_is_killed_meets_no_conflict_with_its_own_saves() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for turn in 0..4 {
        // The last file is sparse, and keeps the sync busy.
        shell.script("mkdir -p d; for n in $(seq 100); do echo 1 > d/$n; done; truncate -s 1T d/zeros");
        let line = format!("sync --keep-going d keel://demo/d{turn}");
        let sync = Process(shell.command(&line).stdout(Stdio::null()).spawn().unwrap());
        let is_saved =
            || shell.command(&format!("stat keel://demo/d{turn}/1")).output().unwrap().status.success();
        eventually("a file is saved", is_saved);
        sync.signal(Signal::KILL);
        drop(sync);
        shell.script("rm d/zeros; for n in $(seq 100); do echo two > d/$n; done");
        shell.run(&line);
        shell.run(&format!("verify -r keel://demo/d{turn} --local d"));
    }
}

#[test]
fn a_download_that_is_killed_meets_no_conflict_with_what_it_wrote() {
    // A record that is put back leaves what a kill does. The notes stay in the file that is open, until that is replaced.
    Shell::new(&Cluster::start()).script(
        "mkdir d; echo 1 | tee d/changed d/edited d/1 > d/2; keel cp -r d keel://demo/d; keel sync keel://demo/d here
         record=$(echo $KEEL_HOME/syncs/*.lock); record=${record%.lock}; cp $record before; touch $record.sent; exec 3< $record.sent
         echo 2 | tee d/changed d/edited d/new > d/deleted; keel cp -r d keel://demo/d; keel sync keel://demo/d here
         cp before $record; cat <&3 > notes; cp notes $record.sent
         echo 3 | tee d/changed d/edited > d/new; keel cp -r d keel://demo/d; keel rm keel://demo/d/deleted; echo mine > here/edited
         keel sync --keep-going --delete keel://demo/d here && exit 1; test $? = 4
         test \"$(cat here/[a-z]* | xargs)\" = '3 mine 3'",
    );
}

// Known issue K17.
#[test]
#[should_panic(expected = "no sync has copied it")]
fn a_sync_that_was_killed_before_it_recorded_a_copy_meets_no_conflict_later() {
    let cluster = Cluster::start();
    // The copy leaves what such a sync does: the file in Keel, and nothing in the record.
    Shell::new(&cluster).script(
        "mkdir d; echo 1 > d/a; keel cp -r d keel://demo/d; echo 2 >> d/a; keel sync d keel://demo/d",
    );
}

#[test]
fn everyday_work_on_two_copies_meets_no_conflict() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p ada/sub; echo 0 | tee ada/a ada/log > ada/sub/b; keel sync ada keel://demo/d");
    shell.run("sync keel://demo/d bo");
    let steps = [
        "echo 1 >> a",
        "echo 2 > new; mv new a",
        "sed -i s/0/3/ sub/b; chmod 600 sub/b",
        "mv log log.1; echo 4 > log",
        "mv log log.1; echo 5 > log",
        "mv sub renamed",
        "rm a; touch log",
        "echo 2 > a; ln -s a link",
        "ln -sf log link; mkdir empty",
        "rm -r renamed empty; echo 6 > renamed",
        "mv a moved; mkdir a; mv moved a/a",
    ];
    for (step, [one, other]) in steps.iter().zip([["ada", "bo"], ["bo", "ada"]].iter().cycle()) {
        shell.script(&format!(
            "(cd {one}; {step}); keel sync --delete {one} keel://demo/d; keel sync --delete keel://demo/d {other}
             keel sync --delete {other} keel://demo/d; diff -r --no-dereference ada bo"
        ));
    }
}

#[test]
fn a_file_makes_way_for_a_folder_only_if_every_copy_can_be_made() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create reef; keel project set reef --quota 100000B; mkdir up; echo 1 > up/a
         keel sync up keel://reef/d; keel sync keel://reef/d down
         mv up/a moved; mkdir up/a; head -c 200000 /dev/zero >> moved; mv moved up/a/a",
    );
    shell.fails("sync up keel://reef/d", 6, "quota");
    assert_eq!(shell.run("cat keel://reef/d/a"), "1\n");

    shell.script("keel mv --yes keel://reef/d/a keel://reef/d/../a; echo 2 | keel cp - keel://reef/d/a/b");
    shell.fails("sync keel://reef/d down", 1, "not safe as a local path");
    assert_eq!(text(&shell, "down/a"), "1\n");
}

#[test]
fn a_sync_that_is_killed_has_recorded_no_save_that_the_floors_lack() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    // The later file is sparse, and keeps the sync busy.
    shell.script("mkdir d; echo 1 > d/notes; sleep 0.1; truncate -s 1T d/zeros");
    let heights = || {
        let user = shell.profile.connect().unwrap();
        user.session().floors().iter().map(|floor| floor.mark.height.0).sum::<u64>()
    };
    let records = shell.profile.folder().join("syncs");
    let is_recorded = || {
        let paths = fs::read_dir(&records).unwrap().flatten().map(|file| file.path());
        let mut files = paths.filter(|path| path.extension() != Some("sent".as_ref())).flat_map(fs::read);
        files.any(|bytes| bytes.windows(5).any(|name| name == b"notes"))
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    // The pause may come too late to see the floors from before the save.
    let has_risen = |at| {
        _ = fs::remove_dir_all(&records);
        let sync = paused_after_its_plan(&shell, &format!("--keep-going d keel://demo/{at}"));
        let before = heights();
        sync.signal(Signal::CONT);
        eventually("the save is recorded", is_recorded);
        drop(sync);
        heights() > before
    };
    assert!((0..10).any(has_risen));
}

#[test]
fn a_sync_does_nothing_to_a_project_that_is_made_anew_while_it_runs() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create reef; mkdir d; echo 1 > d/a; keel sync d keel://reef/d");
    let records = fs::read_dir(shell.profile.folder().join("syncs")).unwrap().flatten();
    let lock = records.map(|file| file.path()).find(|path| path.extension() == Some("lock".as_ref()));
    let lock = fs::File::open(lock.unwrap()).unwrap();
    lock.lock().unwrap();
    let mut command = shell.command("sync --delete d keel://reef/d");
    let mut sync = Process(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(sync.0.stderr.take().unwrap()).lines();
    assert!(said.next().unwrap().unwrap().contains("waiting for another sync"));
    shell.script(
        "keel rm -r keel://reef; keel project rm --erase-history reef; keel project create reef
         rm d/a; echo 1 | keel cp - keel://reef/d/a",
    );
    drop(lock);
    assert_eq!(sync.0.wait().unwrap().code(), Some(3));
    assert_eq!(shell.run("cat keel://reef/d/a"), "1\n");
}

#[test]
fn a_write_through_a_mapping_is_saved_and_never_destroyed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    // The pause lets the file's stamp grow old enough to be recorded.
    shell.write(
        "job.py",
        "import mmap, subprocess, sys, time
with open(sys.argv[1] + '/state', 'w+b') as file:
    file.truncate(5)
    mapped = mmap.mmap(file.fileno(), 5)
    mapped[:] = b'step1'
    time.sleep(3.2)
    subprocess.run(['keel', 'sync', *sys.argv[1:]], check=True)
    mapped[:] = b'final'",
    );
    let in_memory = tempfile::tempdir_in("/dev/shm").unwrap();
    for (at, top) in [".".as_ref(), in_memory.path()].map(std::path::Path::display).iter().enumerate() {
        let (saved, raced) = (format!("{top}/saved keel://demo/{at}"), format!("keel://demo/raced{at}"));
        shell.script(&format!(
            "mkdir {top}/saved {top}/raced; python3 job.py {saved} & python3 job.py {top}/raced {raced}; wait $!
             keel sync {saved}; echo colleague | keel cp - {raced}/state"
        ));
        assert_eq!(shell.run(&format!("cat keel://demo/{at}/state")), "final");
        shell.fails(&format!("sync {raced} {top}/raced"), 4, CHANGED);
        assert_eq!(text(&shell, &format!("{top}/raced/state")), "final");
    }
}

#[test]
fn nothing_is_deleted_if_a_file_cannot_be_copied() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p d/run; echo 1 | tee d/run/x > d/file; keel sync d keel://demo/d
         bad=$(printf 'r\\351'); mv d/run d/$bad; mv d/file moved; mkdir d/file; mv moved d/file/$bad",
    );
    for sync in ["sync --delete --dry-run", "sync --delete"] {
        shell.fails(&format!("{sync} d keel://demo/d"), 1, "nothing was deleted");
    }
    assert_eq!(shell.run("cat keel://demo/d/run/x keel://demo/d/file"), "1\n1\n");
    // A pipe cannot be a file under a new name.
    shell.script("rm -r d/*; mkfifo d/pipe");
    shell.fails("sync --delete d keel://demo/d", 1, "it is a pipe");
    assert_eq!(shell.run("ls -r keel://demo"), "d/\nhello.txt\n");
}

#[test]
fn delete_spares_what_is_new_or_changed_at_the_destination() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p up/sub; for name in kept plain sub/plain sub/edited; do echo 1 > up/$name; done
         keel sync up keel://demo/s; keel sync keel://demo/s down; rm -r up/plain up/sub
         echo 2 | keel cp - keel://demo/s/sub/edited; echo 2 | keel cp - keel://demo/s/added; touch up/kept",
    );
    shell.fails("sync --delete up keel://demo/s", 4, CHANGED);
    assert_eq!(shell.run("ls -r keel://demo/s"), "s/added\ns/kept\ns/sub/edited\n");
    shell.run("sync --delete --force up keel://demo/s");
    assert_eq!(shell.run("ls -r keel://demo/s"), "s/kept\n");

    shell.script("echo 3 > down/sub/edited; echo 3 > down/added; touch -d @1 down/added; touch down/plain");
    shell.fails("sync --delete keel://demo/s down", 4, CHANGED);
    assert_eq!(shell.script("find down -type f | sort"), "down/added\ndown/kept\ndown/sub/edited\n");
}

#[test]
fn a_first_sync_deletes_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir up down; touch -d 2001-01-01 up/kept; touch -d 2003-01-01 up/edited; keel cp -r up keel://demo/s
         touch -d 2000-01-01 down/outdated; touch -d 2002-01-01 down/between",
    );
    shell.fails("sync --delete keel://demo/s down", 4, NEVER_COPIED);
    assert_eq!(shell.script("ls down"), "between\nedited\nkept\noutdated\n");

    // A colleague adds a file, and the user then edits another.
    shell.script("echo colleague | keel cp - keel://demo/s/added; touch -d tomorrow up/edited");
    shell.fails("sync --delete up keel://demo/s", 4, NEVER_COPIED);
    assert_eq!(shell.run("cat keel://demo/s/added"), "colleague\n");
}

#[test]
fn a_delete_in_keel_is_not_undone_but_a_missing_local_file_is_fetched_again() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir d; echo 1 | tee d/a > d/b; keel sync d keel://demo/d; keel rm keel://demo/d/a");
    shell.fails("sync d keel://demo/d", 4, "deleted in Keel");
    shell.script("rm d/b; keel sync keel://demo/d d; test -f d/b");
    shell.script(
        "keel rm -r keel://demo/d; keel sync d keel://demo/d; keel verify -r keel://demo/d --local d",
    );
}

#[test]
fn a_sync_uploads_nothing_to_a_new_project_that_has_taken_the_old_ones_name() {
    let cluster = Cluster::start();
    let (owner, user) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let create =
        format!("keel project create reef; keel share reef {} --right write", user.profile.key().public());
    owner.script(&create);
    user.script("mkdir d; echo private > d/a; keel sync d keel://reef/d");
    owner.script(&format!("keel rm -r keel://reef; keel project rm --erase-history reef; {create}"));
    for _ in 0..2 {
        for line in ["sync d keel://reef/d", "sync --delete --force keel://reef d", "cp d/a keel://reef/"] {
            user.fails(line, 6, "keel project forget reef");
        }
    }
    assert_eq!(owner.run("ls -r keel://reef"), "");
    owner.script("echo x | keel cp - keel://reef/d/x");
    user.run("project forget reef");
    user.fails("sync --delete keel://reef/d d", 4, NEVER_COPIED);
    user.run("sync d keel://reef/d");
    assert_eq!(owner.run("cat keel://reef/d/a"), "private\n");
}

#[test]
fn the_same_size_and_time_hide_no_new_version() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for version in 1..=2 {
        shell.write("f", noise(version, 2));
        shell.script("touch -d @1 f; keel cp f keel://demo/s/f; keel sync keel://demo/s copy; cmp f copy/f");
    }
    // The record now has this file's stamp, which a write in place must not keep.
    shell.write("copy/f", noise(3, 2));
    shell.script("touch -d @1 copy/f; keel sync copy keel://demo/s; keel cat keel://demo/s/f | cmp - copy/f");
}

#[test]
fn a_file_can_become_a_folder_and_a_folder_a_file() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p up/folder/deep; echo 1 | tee up/file up/edited > up/folder/deep/a
         keel sync up keel://demo/s; keel sync keel://demo/s down; echo mine > down/edited
         rm -r up/*; mkdir up/file up/edited; echo 2 | tee up/file/a up/edited/a > up/folder",
    );
    shell.fails("sync --keep-going up keel://demo/s", 4, "the source has a file of that name");
    assert_eq!(shell.run("ls -r keel://demo/s"), "s/edited/a\ns/file/a\ns/folder/deep/a\n");
    shell.run("sync --delete up keel://demo/s");
    assert_eq!(shell.run("ls -r keel://demo/s"), "s/edited/a\ns/file/a\ns/folder\n");

    shell.fails("sync --keep-going --delete keel://demo/s down", 4, CHANGED);
    assert_eq!(shell.script("cat down/edited down/file/a down/folder"), "mine\n2\n2\n");
    shell.script("keel sync --force keel://demo/s down; grep -r mine down/.keel-kept-*; diff -r -x '.keel-kept-*' up down");

    for path in ["s/file", "s/folder/a", "s/new"] {
        shell.save_by_any_name(path, "3\n");
    }
    shell.fails("sync --keep-going --delete keel://demo/s down", 4, "both a file and a folder");
    assert_eq!(shell.script("cat down/file/a down/folder down/new"), "2\n2\n3\n");
}

/// Each race is run again until the other writer has got in between the plan and the change. That
/// writer's work must survive every attempt.
#[test]
fn a_write_that_races_with_a_sync_survives() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut attempts = 0..;
    eventually("a save races with an upload", || {
        let at = attempts.next().unwrap();
        shell.script(&format!(
            "rm -rf up; mkdir up; echo old | tee up/large > up/stray; keel sync up keel://demo/{at}
             rm up/stray; touch up/both; keel cp up/both keel://demo/{at}/"
        ));
        shell.write("up/large", noise(at, 8));
        let sync = paused_after_its_plan(&shell, &format!("--delete up keel://demo/{at}"));
        shell.script(&format!(
            "for name in large stray; do echo new | keel cp - keel://demo/{at}/$name; done"
        ));
        let code = resume(sync);
        assert!(shell.run(&format!("cat keel://demo/{at}/large keel://demo/{at}/stray")) == "new\nnew\n");
        code == Some(4)
    });
    eventually("an edit races with a download", || {
        let at = attempts.next().unwrap();
        let source = format!("keel://demo/{at}");
        shell.script(&format!(
            "mkdir {at}; touch -d @1 {at}/large {at}/stray; keel sync {at} {source}
             keel rm {source}/stray; keel cp up/large up/both {source}/; cp -p up/both {at}"
        ));
        let sync = paused_after_its_plan(&shell, &format!("--delete {source} {at}"));
        // With all the bytes there, the download may be over. `folder/expect.rs` tests its last instant.
        let sizes = shell.script(&format!("find {at} -type f -size +7000k"));
        if !sizes.is_empty() {
            return false;
        }
        shell.script(&format!("echo new | tee {at}/large > {at}/stray"));
        assert_eq!(resume(sync), Some(4));
        assert!(
            shell.script(&format!("cat {at}/large {at}/stray; ls -A {at}"))
                == "new\nnew\nboth\nlarge\nstray\n"
        );
        true
    });
}

#[test]
fn a_sync_that_is_killed_or_run_twice_at_once_loses_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..200).for_each(|index| shell.write(&format!("up/{}/{index}", index % 7), [index]));
    shell.write("up/large", noise(0, 16));
    drop(paused_after_its_plan(&shell, "up keel://demo/s"));
    // The killed sync's saves may still apply, which the next sync may see as a race.
    eventually("the upload is complete", || {
        shell.command("sync up keel://demo/s").output().unwrap().status.success()
    });
    shell.run("verify -r keel://demo/s --local up");

    let mut attempts = 0..;
    let mut down = String::new();
    eventually("a download is killed half way", || {
        down = format!("down{}", attempts.next().unwrap());
        let mut command = shell.command(&format!("sync keel://demo/s {down}"));
        let mut sync = Process(command.stdout(Stdio::null()).spawn().unwrap());
        let has_draft = || {
            let files = fs::read_dir(shell.path(&down)).into_iter().flatten();
            files.flatten().any(|file| file.file_name().as_encoded_bytes().starts_with(b".keel-"))
        };
        eventually("it is under way", || has_draft() || sync.0.try_wait().unwrap().is_some());
        drop(sync);
        has_draft()
    });
    // What the download left is no file of the user's.
    shell.script(&format!("keel cp -r {down} keel://demo/t; ! keel ls -r keel://demo/t | grep keel-"));
    let sync = format!("keel sync keel://demo/s {down}");
    shell.script(&format!("{sync} & first=$!; {sync}; wait $first; diff -r up {down}"));

    let abandoned = format!("{down}/{}", keel_client::Draft::hidden_name("gone".as_ref()));
    shell.script(&format!("echo half > {abandoned}; {sync} --delete; test ! -e {abandoned}"));

    shell.script(&format!("echo edited > {down}/0/0"));
    shell.fails(&format!("sync keel://demo/s {down}"), 4, CHANGED);
}

#[test]
fn a_mapped_file_in_memory_is_never_saved_as_a_mix_of_two_states() {
    let cluster = Cluster::start();
    let (shell, in_memory) = (Shell::new(&cluster), tempfile::tempdir_in("/dev/shm").unwrap());
    // The count goes first to the start, and then to the end. So in each state they differ by one at most.
    shell.write(
        "job.py",
        "import mmap, subprocess, sys
with open(sys.argv[1] + '/array', 'w+b') as file:
    file.write(bytes(8 << 20)); file.flush()
    array, count = mmap.mmap(file.fileno(), 0), 0
    for words in ['sync', sys.argv[1], 'keel://demo/d'], ['cp', file.name, 'keel://demo/d/array']:
        save = subprocess.Popen(['keel', *words])
        while save.poll() is None:
            count += 1
            array[:8] = array[-8:] = count.to_bytes(8)
        if save.returncode == 0:
            saved = subprocess.check_output(['keel', 'cat', 'keel://demo/d/array'])
            assert int.from_bytes(saved[:8]) - int.from_bytes(saved[-8:]) in (0, 1)",
    );
    let top = in_memory.path().display();
    shell.script(&format!("python3 job.py {top}; keel sync --force {top} keel://demo/d; keel verify -r keel://demo/d --local {top}"));
}
