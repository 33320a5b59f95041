//! `keel mount`, with the real kernel. These need root and `/dev/fuse`. The mount's logic has tests in its own crate.

use std::fs;
use std::process::Command;

use rustix::process::{Signal, kill_process};

use crate::harness::{Cluster, RING, eventually, pid_in, succeeds};
use crate::projects::Shell;
use crate::site_by_site::Installation;

/// `exits CODE TEXT COMMAND...` checks how a command fails. `start ADDRESS FOLDER` mounts, and sets `$pid`.
/// `old_lock FOLDER` leaves a lock in the project `$at`, as the mounts of release 569b872d did.
const PRELUDE: &str = r#"
exits() { code=$1 text=$2; shift 2; got=0; said=$("$@" 2>&1) || got=$?; test $got = $code -a "${said#*"$text"}" != "$said"; }
soon() { for _ in $(seq 1200); do if "$@"; then return; fi; sleep 0.1; done; false; }
start() { keel mount "$@" & pid=$!; soon mountpoint -q "$2"; }
old_lock() { : | keel cp - $at/.keel-locks/0.lock; touch $1/.keel-locks/0.lock; sync $1; }
"#;

/// Runs a script among mounts and processes of its own, which end with it.
fn run(script: &str) {
    run_in(&Shell::new(&Cluster::start()), script);
}

fn run_in(shell: &Shell, script: &str) {
    shell.write("script", format!("{PRELUDE}{script}"));
    shell.script("unshare --mount --pid --fork --mount-proc bash -ex -o pipefail script");
}

#[test]
fn a_mount_and_a_copy_agree_on_bytes_modes_times_links_and_folders() {
    run(r#"
        mkdir -p in/bin in/empty; printf '#!/bin/sh\necho ran\n' > in/bin/run; chmod 750 in/bin/run in/bin; ln -s bin/run in/link
        head -c 3000000 /dev/urandom > 'in/é large'; : > in/nothing; touch -d 1960-01-01T00:00:00.25 in/nothing
        show() { (cd $1; find . -printf '%p %y %m %T@ %l\n' | sort; find . -type f -exec md5sum {} + | sort); }
        keel project create vault --private --no-recovery-key
        for at in keel://demo keel://vault; do
          keel cp -r in $at/copied; keel mount -b --read-only $at/copied ro
          diff <(show in) <(show ro); test $(ro/link) = ran; exits 1 Read-only touch ro/new; keel unmount ro
          keel mount -b $at 'r w'; cp -a in 'r w/written'; sync 'r w'; test -z "$(keel pending)"
          mv 'r w/written' 'r w/moved'; rm -r 'r w/copied'; keel unmount 'r w'
          keel cp -r $at/moved back; diff <(show in) <(show back); rm -r back
          test "$(keel ls $at | grep -v hello)" = moved/
        done
        keel snapshot create keel://demo v1; keel rm -r --yes keel://demo/moved; keel mount -b keel://demo@v1/moved ro
        diff <(show in) <(show ro); exits 1 Read-only touch ro/new; keel unmount ro
        exits 3 'no project' keel mount -b keel://nope m; exits 3 'no file' keel mount keel://demo/nope m
        exits 2 'is a file' keel mount keel://demo/hello.txt m; exits 2 'not empty' keel mount keel://demo in
        exits 2 'not a mount' keel unmount in"#);
}

#[test]
fn a_hard_link_is_refused_so_git_copies_and_no_second_name_misses_a_write() {
    run(r#"
        start keel://demo m; : > m/first; exits 1 'not permitted' ln m/first m/second; test ! -e m/second
        git init -q m/repo; git -C m/repo -c user.name=Ada -c user.email=ada@example.org commit -q --allow-empty -m first
        git clone -q m/repo m/copy; git -C m/copy fsck --strict"#);
}

#[test]
fn a_pipe_or_a_socket_is_refused_since_keel_could_not_save_it() {
    run(r#"
        mkdir tree; head -c 3000000 /dev/urandom > tree/a; echo x > tree/c
        keel project create vault --private --no-recovery-key
        for at in keel://demo keel://vault; do
          keel mount -b $at m; mkdir m/saved; sync m; tar c -C tree . | tar x -C m/saved; tar c tree | tar x -C m
          cp -a m/saved m/again; exits 1 'not permitted' mkfifo m/saved/pipe; sync m; mv m/saved m/moved
          exits 1 'not permitted' python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("m/socket")'
          test -z "$(find m -type p,s)"
          keel unmount m
          for folder in moved tree again; do keel cp -r $at/$folder back; diff -r tree back; rm -r back; done
        done"#);
}

#[test]
fn unmounting_ends_though_a_container_has_a_copy_of_the_mount() {
    run(r#"
        start keel://demo m; unshare --mount sh -c 'touch began; exec sleep 1000' & soon test -e began
        echo kept > m/f; timeout 100 keel unmount m; wait $pid; test $(keel cat keel://demo/f) = kept"#);
}

#[test]
fn a_large_file_is_changed_in_place_and_fsync_saves_it() {
    run(r#"
        head -c 14000000 /dev/urandom > first; keel project create vault --private --no-recovery-key
        cat > edit.py <<'END'
import mmap, os, sys
with open(sys.argv[1], "r+b", buffering=0) as file:
    exec(sys.argv[2])
    os.fsync(file.fileno())
END
        for at in keel://demo keel://vault; do
          keel mount -b $at m; cp first f; cp first m/f
          for edit in pass 'mmap.mmap(file.fileno(), 0)[5000000:5000004] = b"edit"' 'file.seek(0, 2); file.write(b"end")' \
              'file.truncate(9000001)' 'file.seek(17000000); file.write(b"far")' 'os.fchmod(file.fileno(), 0o700)'; do
            python3 edit.py f "$edit"; python3 edit.py m/f "$edit"; keel cat $at/f | cmp - f
          done
          keel unmount m; keel verify $at/f --local f; keel mount -b $at m; cmp f m/f; keel unmount m; rm f
        done"#);
}

#[test]
fn a_pending_save_outlives_a_refusal_and_a_kill_and_ending_waits_for_it() {
    run(r#"
        keel project set demo --quota 1B; start keel://demo m; echo kept > m/f; exits 1 quota sync m/f
        kill -9 $pid; wait $pid || true; keel pending | grep 'save.*keel://demo/f.*quota'
        keel mount -b keel://demo m; test $(cat m/f) = kept; exits 6 'not all is saved' keel unmount m
        keel project set demo --quota unlimited; keel unmount m; test $(keel cat keel://demo/f) = kept
        for end in 'kill $pid' 'umount m' 'kill -9 $pid; keel unmount m/'; do
          start keel://demo m; mkdir m/$pid; echo "$end" > m/$pid/f; eval "$end"; wait $pid || test $? = 137
          test "$(keel cat keel://demo/$pid/f)" = "$end"; test -z "$(ls m; keel pending)"
        done"#);
}

#[test]
fn two_sites_see_each_other_and_keep_both_sides_of_a_conflict() {
    run(r#"
        keel mount -b keel://demo a; keel mount -b --fresh --site tokyo keel://demo b
        for n in 1 2 3; do echo $n | keel cp - keel://demo/f; test $(cat b/f) = $n; done; soon grep 3 a/f
        (set -C; echo a > a/lock); exits 1 exist dd of=b/lock conv=excl
        exec 3>> a/f; echo tokyo >> b/f; sync b/f; echo hamburg >&3; exec 3>&-
        keel unmount b; exits 4 'yours is kept as f.conflict-' keel unmount a
        test "$(keel cat keel://demo/f keel://demo/$(keel ls keel://demo | grep conflict) | xargs)" = '3 tokyo 3 hamburg'"#);
}

#[test]
fn an_exclusive_create_in_a_new_folder_keeps_out_a_site_that_has_saved_that_folder() {
    run(r#"
        keel mount -b keel://demo a; keel mount -b --site tokyo keel://demo b
        for n in 1 2; do
          python3 - $n <<'END'
import os, sys
def create(site):
    try: return os.open(f"{site}/{sys.argv[1]}/lock", os.O_CREAT | os.O_EXCL | os.O_WRONLY)
    except FileExistsError: return None
for site in "ab": os.makedirs(f"{site}/{sys.argv[1]}", exist_ok=True)
first = create("a")
if sys.argv[1] != "1": os.fsync(os.open(f"b/{sys.argv[1]}", os.O_RDONLY))
assert first is not None and create("b") is None
END
        done
        mkdir a/new; cp script a/new/; sync a/new; keel mv -r keel://demo/new keel://demo/moved
        keel unmount a; keel unmount b"#);
}

#[test]
fn ordinary_programs_work_in_a_project_of_two_rings() {
    run(r#"
        keel mount -b keel://demo m; keel admin split --at demo/m --yes
        git init -q source; seq 1000 > source/f; git -C source add f; git -C source -c user.name=x -c user.email=x@example.org commit -qm x
        git clone -q source m/clone; python3 -m venv --without-pip m/venv; sync m; mv m/clone m/repository
        echo late | keel cp - keel://demo/zebra; soon grep late m/zebra; keel unmount m
        keel mount -b keel://demo m; git -C m/repository fsck --strict; m/venv/bin/python -c pass
        test "$(ls m | xargs)" = 'hello.txt repository venv zebra'; keel unmount m"#);
}

#[test]
fn another_mount_finds_a_jobs_output_once_it_sees_its_marker_in_any_ring() {
    run(r#"
        keel project create vault --private --no-recovery-key; head -c 30000000 /dev/urandom > bytes
        job() {
          mkdir a/a$1 a/z$1; sync a; soon test -e b/z$1
          (until test -e b/z$1/done; do test ! -e b/a$1/none; done; cmp bytes b/a$1/out) & reader=$!
          cat bytes > a/a$1/out; (cd a/z$1; eval "$2"); wait $reader
        }
        for project in vault demo; do
          test $project = vault || keel admin split --at demo/m --yes
          keel mount -b keel://$project a; keel mount -b --site tokyo keel://$project b
          job 1 'touch done'; job 2 'mkdir done'; job 3 'ln -s . done'; job 4 '(set -C; : > done)'
          job 5 'touch done; chmod 400 ../a5/out'; keel unmount a; keel unmount b
        done"#);
}

#[test]
fn a_refused_file_keeps_its_source_and_its_marker_back_through_a_kill_until_it_is_skipped() {
    run(r#"
        head -c 3000000 /dev/urandom | keel cp - keel://demo/reads; keel project set demo --quota 5MB --yes
        start keel://demo m; gzip m/reads; touch m/done; exits 1 quota sync m/done; kill -9 $pid; wait $pid || true
        keel mount -b keel://demo m; exits 1 quota sync m/done; exits 0 'wait for keel://demo/reads.gz' keel pending
        keel verify keel://demo/reads; exits 3 'no such' keel cat keel://demo/done
        keel pending --skip-refused; soon keel cat keel://demo/done; exits 1 quota sync m
        keel project set demo --quota unlimited; keel unmount m; keel cat keel://demo/reads.gz | gzip -t
        exits 3 deleted keel cat keel://demo/reads"#);
}

#[test]
fn pending_files_are_copied_out_after_their_project_is_removed() {
    run(r#"
        keel project create vault --private --no-recovery-key; echo old | keel cp - keel://vault/log; keel project set vault --quota 1B
        export KEEL_JOURNALS=$PWD/journals; head -c 300000 /dev/urandom > new; start keel://vault m
        mkdir m/d; cat new > m/d/new; echo more >> m/log; exits 2 'no stopped mount' keel pending --copy-to out
        kill -9 $pid; wait $pid || true; keel rm -r --yes keel://vault; keel project rm --erase-history --yes vault
        exits 3 vault keel unmount m
        keel pending --copy-to out | grep 'partial/vault/log.*0\.\.4'
        cmp new out/whole/vault/d/new; printf '\0\0\0\0more\n' | cmp - out/partial/vault/log
        test "$(stat -c %a out journals/* | xargs)" = '700 700'; exits 1 exists keel pending --copy-to out
        chown 12345 journals/*; test -z "$(keel pending)""#);
}

#[test]
fn anothers_link_is_judged_again_after_a_move() {
    let cluster = Cluster::start();
    let (user, other) = (Shell::new(&cluster), Shell::stranger(&cluster));
    user.run(&format!("share demo {} --right write", other.profile.key().public()));
    other.script("mkdir -p a/b; ln -s ../../hello.txt a/b/link; keel cp -r a keel://demo/a");
    run_in(
        &user,
        "echo secret > hello.txt; keel mount -b keel://demo m; cmp m/a/b/link m/hello.txt
         mv m/a/b m/b; exits 1 denied cat m/b/link; keel unmount m",
    );
}

#[test]
fn root_mounts_and_unmounts_without_fusermount() {
    run(r#"
        bare="env PATH=/nowhere $(command -v keel)"; $bare mount -b keel://demo m; exec 3> m/f; echo saved >&3
        exits 1 'close the files' $bare unmount m; exec 3>&-; $bare unmount m
        test -z "$(ls m)"; test $(keel cat keel://demo/f) = saved"#);
}

/// The mount is stopped while the last file is closed, so the session ends before it has read of that.
#[test]
fn a_mount_ends_though_the_kernel_never_tells_it_of_the_last_close() {
    run(r#"
        start keel://demo m; echo first > m/f
        python3 - $pid <<'END'
import ctypes, os, signal, sys, time
pid, libc, file = int(sys.argv[1]), ctypes.CDLL(None), os.open("m/f", os.O_RDWR)
os.write(file, b"saved")
# A mapping keeps the file open, and its end does not wait for the mount.
libc.mmap.restype = ctypes.c_void_p
mapped = ctypes.c_void_p(libc.mmap(None, 5, 1, 1, file, 0))
os.close(file)
os.kill(pid, signal.SIGTERM)
while os.getcwd() + "/m " in open("/proc/mounts").read(): time.sleep(0.01)
os.kill(pid, signal.SIGSTOP)
while "stopped" not in open(f"/proc/{pid}/status").read(): time.sleep(0.01)
libc.munmap(mapped, 5)
os.kill(pid, signal.SIGCONT)
END
        soon test ! -e /proc/$pid/fd/0; wait $pid; test $(keel cat keel://demo/f) = saved"#);
}

#[test]
fn a_killed_mount_is_unmounted_after_its_changes_were_listed() {
    run(r#"start keel://demo m; kill -9 $pid; wait $pid || true; keel pending; keel unmount m; ls m"#);
}

#[test]
fn an_append_waits_out_an_outage_though_its_old_bytes_cannot_be_read() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let script = r#"
        seq 100000 | keel cp - keel://demo/log; start keel://demo m; exec 3>> m/log; touch opened; soon test -e stopped
        echo last >&3; exec 3>&-; umount m
        has_failed() { test -n "$(keel pending | grep 'log  (')"; }; soon has_failed; touch failed
        wait $pid; test $(keel cat keel://demo/log | tail -1) = last"#;
    let signal_all = |signal| {
        for server in shell.profile.directory().servers.values() {
            kill_process(pid_in(&cluster.server(&server.name)), signal).unwrap();
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| run_in(&shell, script));
        eventually("the file is open", || shell.path("opened").exists());
        signal_all(Signal::STOP);
        shell.write("stopped", "");
        eventually("a save has failed", || shell.path("failed").exists());
        signal_all(Signal::CONT);
    });
}

#[test]
fn a_mount_that_meets_an_outage_late_in_its_start_exits_with_5() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    // The mount finds its project, and then reads the journals. A pipe among those holds it there.
    let script = r#"
        mkdir -p journals/held; chmod 700 journals/held; mkfifo journals/held/about
        (exec 3> journals/held/about; rm -r journals/held; touch held; soon test -e stopped) &
        exits 5 keel: keel mount --journals journals keel://demo m"#;
    std::thread::scope(|scope| {
        scope.spawn(|| run_in(&shell, script));
        eventually("the mount reads the journals", || shell.path("held").exists());
        cluster.kill(&RING);
        shell.write("stopped", "");
    });
}

#[test]
fn the_kernel_keeps_nothing_older_than_the_users_own_save() {
    run(r#"
        keel mount -b keel://demo m
        for n in 1 2 3 4; do
          before=$(stat -c %y m); head -c $n /dev/zero | keel cp - keel://demo/f
          test "$(stat -c %y m)" != "$before"; test $(stat -c %s m/f) = $n
        done
        keel rm keel://demo/f; test ! -e m/f
        mkdir m/d; sync m; keel mount -b keel://demo/d d; chmod 700 m/d; sync m; test $(stat -c %a d) = 700
        keel unmount d; keel unmount m"#);
}

#[test]
fn a_folders_name_that_the_kernel_keeps_leads_to_nothing_older_than_the_user_has_seen() {
    run(r#"
        mkdir -p d/e other/e; echo old > d/e/f; echo other > other/e/f; ln -s other link; mkdir links; cp -P link links/d
        keel cp -r other keel://demo/t/other; keel mount -b keel://demo/t m
        while :; do test -e m/d/e/f || :; done & busy=$!
        for n in 1 2 3; do
          keel cp -r d keel://demo/t/d; test $(cat m/d/e/f) = old
          keel rm -r --yes keel://demo/t/d; test ! -e m/d/e; test ! -e m/d; exits 2 'No such' ls m/d/e
          keel cp -r d keel://demo/t/d; test $(cat m/d/e/f) = old
          keel sync --delete --force --yes --exclude /other links keel://demo/t; test $(cat m/d/e/f) = other
          keel rm keel://demo/t/d
        done
        kill $busy; wait $busy || :; keel unmount m"#);
}

#[test]
fn a_mode_keeps_the_mounts_owner_from_writing_unless_she_is_root() {
    run(r#"
        keel mount -b keel://demo m; mkdir -p m/ro/sub m/rw/ro; echo a | tee m/ro/f m/rw/f m/rw/run; chmod 500 m/ro m/rw/ro m/rw/run
        chmod 400 m/rw/f; echo b >> m/rw/f; test -w m/ro; test ! -x m/rw/f; keel unmount m
        cp -r "$KEEL_HOME" home; chown -R 65534 .
        cat > check <<'END'
        denied() { said=$("$@" 2>&1) && exit 1; test "${said#*Permission denied}" != "$said"; }
        cd m
        denied sh -c 'echo c >> rw/f'; denied python3 -c 'import os; os.truncate("rw/f", 0)'
        denied python3 -c 'import os; os.open("rw/f", os.O_RDONLY | os.O_TRUNC)'
        denied touch ro/new; denied mkdir ro/new; denied ln -s f ro/new; denied rm -f ro/f; denied rmdir ro/sub
        denied mv ro/f rw/g; denied mv rw/f ro/g; denied mv rw/ro top; denied rw/f
        echo true > rw/theirs; chmod 655 rw/theirs; denied rw/theirs; chmod u+x rw/theirs; rw/theirs
        test ! -w rw/f -a ! -w ro -a -w rw -a -x rw/run -a ! -x rw/f -a -x ro; chown 0 rw/f && exit 1
        echo c >> ro/f; mv rw/ro rw/ro2; rm -f rw/f; chmod 700 ro; touch ro/new
END
        export KEEL_HOME=$PWD/home KEEL_JOURNALS=$PWD/journals
        as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
        mounting() { as_user --inh-caps +sys_admin,+dac_override --ambient-caps +sys_admin,+dac_override keel "$@"; }
        mounting mount -b keel://demo m; PATH=/usr/bin:/bin as_user bash -ex check; mounting unmount m"#);
}

#[test]
fn sqlite_at_another_site_leaves_a_running_transaction_alone() {
    run(r#"
        keel project create vault --private --no-recovery-key
        cat > check.py <<'END'
import os, sqlite3, sys, time
def count(path):
    db = sqlite3.connect(path, timeout=0)
    try: return db.execute("select count(*) from runs").fetchone()[0]
    except sqlite3.OperationalError as error: return str(error)
    finally: db.close()
for mode, beside in ("delete", "journal"), ("wal", "wal"):
    db = sqlite3.connect(f"a/{mode}")
    db.executescript(f"pragma journal_mode = {mode}; pragma cache_size = 1; create table runs(n)")
    db.execute("insert into runs values(zeroblob(100000))")
    os.system("sync a")
    assert count(f"b/{mode}") in ("database is locked", "locking protocol"), mode
    os.system("sync b")
    assert os.path.exists(f"b/{mode}-{beside}")
    db.commit()
    db.close()
    while count(f"b/{mode}") != 1: time.sleep(0.1)
END
        for at in keel://demo keel://vault; do
          keel mount -b $at a; keel mount -b $at b; python3 check.py; keel unmount a; keel unmount b
          test -z "$(keel ls $at | grep locks)"
        done"#);
}

#[test]
fn a_lock_is_waited_for_at_any_site_and_a_signal_ends_the_wait() {
    run(r#"
        keel mount -b keel://demo a; keel mount -b keel://demo b; keel mount -b --read-only keel://demo ro
        touch a/lock; sync a; exec 3< a/lock; flock 3; test "$(ls -A b | xargs)" = 'hello.txt lock'
        for at in a b; do
          for how in -n '-w 0.3'; do code=0; flock -E 9 $how $at/lock true || code=$?; test $code = 9; done
          flock $at/lock sh -c "echo $at >> $at/log" 3<&- &
        done
        echo first > a/log; exec 3<&-; wait; flock -s ro/hello.txt true
        for at in a b ro; do keel unmount $at; done; test "$(keel cat keel://demo/log | sort | xargs)" = 'a b first'"#);
}

#[test]
fn several_writers_wait_for_room_in_a_small_journal() {
    run(r#"
        mkdir disk; mount -t tmpfs -o size=150M disk disk; export KEEL_JOURNALS=$PWD/disk/journals; keel mount -b keel://demo m
        seq 4 | xargs -P 4 -I N dd if=/dev/zero of=m/N bs=1M count=40; keel unmount m
        test $(keel cat keel://demo/{1,2,3,4} | wc -c) = $((160 << 20))"#);
}

#[test]
fn a_line_that_is_appended_to_a_large_log_counts_only_its_new_chunks() {
    run(r#"
        keel project create vault --private --no-recovery-key; head -c 9000000 /dev/urandom > start
        for project in demo vault; do
          keel project set $project --quota 26MB; cp start log; keel cp log keel://$project/log; keel mount -b keel://$project m
          for line in 1 2 3 4; do echo $line >> log; echo $line >> m/log; sync m/log; done
          keel unmount m; keel cat keel://$project/log | cmp - log
        done"#);
}

#[test]
fn a_folders_sync_fails_after_a_conflict_until_that_is_dismissed_even_after_a_kill() {
    run(r#"
        start keel://demo m; exec 3>> m/hello.txt; echo theirs | keel cp - keel://demo/hello.txt; echo mine >&3; exec 3>&-
        exits 1 Stale sync m; exits 1 Stale sync m; kill -9 $pid; wait $pid || true
        keel mount -b keel://demo m; exits 1 Stale sync m; keel pending --dismiss | grep conflict; sync m
        exits 4 conflict keel unmount m"#);
}

#[test]
fn a_process_that_read_an_earlier_version_leaves_a_copy_whoever_has_read_the_later() {
    run(r#"
        keel mount -b keel://demo m; echo 0 > m/count
        turn() { sync m; echo 5 | keel cp - keel://demo/count; n=$(cat m/count); echo $((n + 1)) > m/count; }
        for _ in 1 2; do { flock 9; turn; flock -u 9; } 9> m/lock; done; test -z "$(find m -name '*conflict*')"
        turn; test "$(cat m/*conflict*)" = 5; rm m/*conflict*
        read -r line < m/hello.txt || true; echo theirs | keel cp - keel://demo/hello.txt; grep -r theirs m
        echo mine > m/hello.txt; sync m; test "$(cat m/*conflict*)" = theirs
        exits 4 hello.conflict keel unmount m"#);
}

#[test]
fn a_shared_locks_holder_answers_for_what_its_child_overwrites() {
    run(r#"
        keel mount -b --fresh keel://demo m; : > m/lock; echo one > m/f; sync m; read -r line < m/f
        echo theirs | keel cp - keel://demo/f; { flock -s 9; sed -i 's/.*/two/' m/f; flock -u 9; } 9< m/lock
        sync m; test "$(cat m/f.conflict*)" = theirs; exits 4 conflict keel unmount m"#);
}

#[test]
fn a_saved_folder_whose_move_does_not_fit_in_the_quota_keeps_its_name() {
    run(r#"
        mkdir draft; head -c 6000000 /dev/urandom | split -b 10000 - draft/; keel cp -r draft keel://demo/draft
        keel project set demo --quota 10MB; keel mount -b keel://demo m
        exits 1 quota mv m/draft m/final; sync m; test ! -e m/final; diff -r draft m/draft
        keel project set demo --keep-versions 0 --yes; mv m/draft m/final; diff -r draft m/final; keel unmount m"#);
}

#[test]
fn a_mount_of_an_earlier_time_reads_below_folders_whose_markers_have_expired() {
    run(r#"
        keel project create vault --private --no-recovery-key
        for project in demo vault; do
          keel project set $project --keep-versions 0 --yes; keel mount -b keel://$project m
          mkdir -p m/0/e; echo old > m/0/e/f; sync m; sleep 2; then=$(date -u +%FT%TZ); sleep 2
          touch m/0 m/0/e; keel unmount m
          keel mount -b --at $then keel://$project m; test $(cat m/0/e/f) = old; keel unmount m
        done"#);
}

#[test]
fn copying_pending_files_out_names_each_change_that_has_no_bytes() {
    run(r#"
        keel cp keel://demo/hello.txt keel://demo/f; start keel://demo m; keel project set demo --quota 1B --yes
        chmod 751 m/f; exits 1 quota sync m/f; kill -9 $pid; wait $pid || true
        keel pending --copy-to out 2>&1 | grep 'f: not copied: the mode 751'
        keel project set demo --quota 10MB; keel unmount m"#);
}

#[test]
fn an_overwrite_leaves_a_copy_unless_its_own_author_has_read_the_colleagues_version() {
    run(r#"
        keel mount -b keel://demo m; cd m; echo mine > ../mine; : > lock
        after_two_reads() {
          echo 1 | keel cp - keel://demo/f; ${3-cat} f; echo 2 | keel cp - keel://demo/f; grep 2 f
          bash -ec "$2"; sync .; test "$(find . -name 'f.conflict*' | wc -l)" = $1; rm -f f.conflict*
        }
        after_two_reads 1 'n=$(cat f); echo $((n + 1)) > f'
        after_two_reads 0 'n=$(cat f); echo $((n + 1)) > f' stat
        after_two_reads 0 'sed s/2/3/ f > t; mv t f'
        after_two_reads 0 'sed -i s/2/3/ f'
        after_two_reads 1 'flock lock sh -c "cat f | tr 2 3 > ../t; cp ../t f"'
        after_two_reads 0 'flock lock sh -c "cat f | tr 2 3 > ../t; cp ../t f"' stat
        after_two_reads 1 'cp ../mine f'
        after_two_reads 1 'cp ../mine t; mv t f'
        after_two_reads 1 'echo mine 1<> f'
        bash -c 'echo 1 > g; exec cat g'; sync g; echo 2 | keel cp - keel://demo/g; cp ../mine g; grep 2 g.conflict*
        cd ..; exits 4 conflict keel unmount m"#);
}

#[test]
fn git_leaves_no_copy_of_another_sites_last_message_and_any_other_program_does() {
    run(r#"
        git() { command git -c user.name=x -c user.email=x@example.org "$@"; }; export GIT_EDITOR='sed -i 1s/^/edited/'
        git init -q origin; git -C origin commit -q --allow-empty -m first
        keel mount -b keel://demo a; keel mount -b keel://demo b; git clone -q --no-local origin a/g; sync a
        for site in a b a b; do
          echo $site >> $site/g/f; git -C $site/g add f; git -C $site/g commit -qem $site; git -C $site/g pull -q; sync $site
        done
        test -z "$(find a -name '*.conflict*')"
        cp a/g/.git/COMMIT_EDITMSG old; git -C b/g commit -q --allow-empty -m theirs; sync b
        cp old a/g/.git/COMMIT_EDITMSG; grep theirs a/g/.git/COMMIT_EDITMSG.conflict*
        keel unmount b; exits 4 conflict keel unmount a"#);
}

#[test]
fn a_journal_on_a_disk_without_locks_has_one_mount_at_a_time_and_outlives_a_kill() {
    run(r#"
        echo '#include <errno.h>
        int flock(int file, int how) { errno = ENOLCK; return -1; }' | cc -shared -fPIC -xc - -o lockless.so
        export LD_PRELOAD=$PWD/lockless.so KEEL_JOURNALS=$PWD/journals
        keel project set demo --quota 1B; start keel://demo m; echo kept > m/f; test -e journals/*/lockless
        keel mount -b keel://demo other; test ! -e other/f; keel unmount other
        exits 2 'no stopped mount' keel pending --copy-to out; kill -9 $pid; wait $pid || true
        keel project set demo --quota unlimited; keel unmount m
        test $(keel cat keel://demo/f) = kept; test "$(ls journals)" = messages"#);
}

#[test]
fn unmounting_names_the_link_of_a_mount_whose_end_it_cannot_see() {
    run(r#"
        echo '#include <errno.h>
        int flock(int file, int how) { errno = ENOLCK; return -1; }' | cc -shared -fPIC -xc - -o lockless.so
        export LD_PRELOAD=$PWD/lockless.so KEEL_JOURNALS=$PWD/journals
        keel project set demo --quota 1B; start keel://demo m; echo kept > m/f; kill -9 $pid; wait $pid || true
        link=$(echo journals/*/owner-0); ln -sfn "$(readlink $link | awk '{ $3 = "container"; print }')" $link
        keel project set demo --quota unlimited; exits 1 $link timeout 100 keel unmount m
        rm $link; keel unmount m; test $(keel cat keel://demo/f) = kept"#);
}

#[test]
fn a_read_only_mounts_shared_lock_on_an_empty_file_keeps_a_writer_out() {
    run(r#"
        : | keel cp - keel://demo/lock; keel mount -b --read-only keel://demo ro; keel mount -b keel://demo m
        exits 9 failed flock -s ro/lock flock --verbose -n -E 9 m/lock true; keel unmount ro; keel unmount m"#);
}

#[test]
fn shared_locks_on_an_empty_file_let_each_other_in() {
    run(r#"
        keel project create vault --private --no-recovery-key; : | keel cp - keel://vault/lock
        keel mount -b --read-only keel://vault ro; keel mount -b keel://vault m; keel mount -b keel://vault other
        exits 9 failed flock -s ro/lock flock -sn m/lock flock --verbose -n -E 9 other/lock true
        exits 9 failed flock other/lock flock --verbose -sn -E 9 ro/lock true
        for folder in ro m other; do keel unmount $folder; done; test $(keel ls -r keel://vault) = lock"#);
}

#[test]
fn a_read_only_mounts_exclusive_lock_keeps_other_sites_out_or_fails() {
    let cluster = Cluster::start();
    let (user, reader) = (Shell::new(&cluster), Shell::stranger(&cluster));
    user.run(&format!("share demo {} --right read", reader.profile.key().public()));
    run_in(
        &user,
        "keel mount -b --read-only keel://demo ro; keel mount -b keel://demo m
         exits 9 failed flock ro/hello.txt flock --verbose -n -E 9 m/hello.txt true; flock m/hello.txt true
         exits 1 Read-only touch ro/hello.txt; keel unmount ro; keel unmount m",
    );
    run_in(
        &reader,
        "keel mount -b keel://demo ro; exits 71 'No locks' flock ro/hello.txt true; keel unmount ro",
    );
}

#[test]
fn an_earlier_releases_lock_is_no_part_of_a_citation_or_a_download_and_no_publication_ends_it() {
    run(r#"
        mkdir paper; echo 1 > paper/a; keel project create lab; keel project create vault --private --no-recovery-key
        for at in keel://lab keel://vault; do
          keel publish paper $at; start $at m; old_lock m
          keel snapshot create $at s; keel certificate export $at@s/ cert; keel certificate check cert --local paper
          keel publish paper $at; keel sync --delete paper $at; keel cp -r $at out; diff -r paper out; rm -r out cert
          keel ls -r $at | grep keel-locks; keel unmount m
        done"#);
}

#[test]
fn a_lock_is_no_file_and_brings_an_open_file_up_to_date_and_keeps_every_move_out() {
    run(r#"
        cat > turns.py <<'END'
import fcntl, os, sqlite3
logs = [open(f"{site}/z/log", "a+b", buffering=0) for site in "ab"]
bases = [sqlite3.connect(f"{site}/z/db", timeout=100) for site in "ab"]
for turn in range(6):
    log, base = logs[turn % 2], bases[turn % 2]
    fcntl.flock(log, fcntl.LOCK_EX)
    log.write(b"%d" % turn * 3000)
    assert os.pread(log.fileno(), 99999, 0) == b"".join(b"%d" % it * 3000 for it in range(turn + 1))
    fcntl.flock(log, fcntl.LOCK_UN)
    with base:
        base.execute("create table if not exists turns (turn)")
        base.execute("insert into turns values (?)", [turn])
        assert base.execute("select count(*) from turns").fetchone() == (turn + 1,)
END
        keel project create vault --private --no-recovery-key
        for project in vault demo; do
          at=keel://$project; test $project = vault || keel admin split --at demo/z/m --yes
          keel mount -b $at a; mkdir a/z; touch a/z/{log,db,n}; sync a; keel mount -b --site tokyo $at b
          python3 turns.py; exec 3< a/z/log; flock 3; sync a b
          test "$(keel ls -r $at | grep -v hello | xargs)" = 'z/db z/log z/n'
          exits 4 locked keel mv $at/z/log $at/z/kept; exits 1 busy mv b/z/log b/z/kept; exits 1 busy mv b/z b/y
          exits 4 locked keel mv $at/z/log $at/z/other; exits 1 busy mv b/z/log b/z/other; exits 3 'no such file' keel stat $at/z/other
          mv a/z/log a/z/kept; exits 1 failed flock --verbose -n b/z/kept true; exec 3<&-; flock b/z/kept true
          for site in a b; do
            for _ in 1 2 3; do soon sh -Cc ": > $site/lock"; echo x >> $site/z/n; rm $site/lock; done & jobs+=($!)
          done
          wait ${jobs[@]}; jobs=(); keel unmount a; keel unmount b; test $(keel cat $at/z/n | wc -l) = 6
        done"#);
}

#[test]
fn no_part_of_a_folder_moves_from_beside_a_lock() {
    run(r#"
        mkdir d; touch d/{z.lock,{1..300}}; keel cp -r d keel://demo/d; keel mount -b keel://demo m
        count() { keel ls keel://demo/$1/ | wc -l; }; exec 3< m/d/z.lock; flock 3
        exits 4 locked keel mv -r keel://demo/d keel://demo/c; test $(count d) = 301
        keel admin split --at demo/d/2 --yes
        exits 4 locked keel mv -r keel://demo/d keel://demo/e; test $(count d) = 301
        exec 3<&-; flock -n m/d/1 true; soon keel mv -r keel://demo/d keel://demo/e; test $(count e) = 301
        mkdir m/d; flock -n m/d/1 true; keel unmount m"#);
}

#[test]
fn a_move_that_a_signal_ends_frees_its_folder() {
    run(r#"
        mkdir d; touch d/{z,{1..8000}}; keel cp -r d keel://demo/d; keel project create other; keel mount -b keel://demo m
        env --default-signal=INT keel mv -r keel://demo/d keel://other/d & move=$!
        soon keel stat keel://other/d/1; kill -INT $move; wait $move || code=$?; test $code = 130
        keel stat keel://demo/d/z; flock -n m/d/z true; keel unmount m"#);
}

#[test]
fn a_move_of_a_projects_top_leases_all_of_it() {
    run(r#"
        mkdir d; touch d/{1..9}; keel cp -r d keel://demo/d; keel project create archive; keel mount -b keel://demo m
        keel admin split --at demo/d/5 --yes
        # The plan looks only at the files that are there.
        exec 3> m/z.lock; flock 3; keel rm keel://demo/z.lock
        exits 4 locked keel mv -r --yes keel://demo keel://archive/old; test $(keel ls keel://demo/d/ | wc -l) = 9
        exec 3>&-; soon keel mv -r --yes keel://demo keel://archive/old; test $(keel ls keel://archive/old/d/ | wc -l) = 9
        flock -n m/next true; keel unmount m"#);
}

#[test]
fn a_lock_passes_on_what_was_written_through_a_mapping_and_puts_no_old_page_over_anothers_save() {
    run(r#"
        cat > turns.py <<'END'
import fcntl, mmap, os
files = [os.open(f"{site}/f", os.O_RDWR) for site in "ab"]
maps = [mmap.mmap(file, 4096) for file in files]
for turn in range(4):
    fcntl.flock(files[turn % 2], fcntl.LOCK_EX)
    assert maps[turn % 2][:4] == b"0123"[:turn].ljust(4, b".")
    maps[turn % 2][turn] = b"0123"[turn]
    fcntl.flock(files[turn % 2], fcntl.LOCK_UN)
maps[0][9] = ord("x")
try:
    fcntl.flock(files[0], fcntl.LOCK_EX)
    raise SystemExit("a page that was changed with no lock is no conflict")
except OSError as error:
    assert "Stale" in str(error)
END
        printf '%4096s' | tr ' ' . | keel cp - keel://demo/f; keel mount -b keel://demo a; keel mount -b --site tokyo keel://demo b
        python3 turns.py; exits 4 conflict keel unmount a; keel unmount b
        keel cat keel://demo/f | grep -F '0123......'; keel cat keel://demo/$(keel ls keel://demo | grep conflict) | grep -F '012......x'"#);
}

#[test]
fn a_guest_locks_commits_and_renames_in_her_folder_and_is_told_at_once_that_she_makes_no_link() {
    run(r#"
        keel admin invite bob --yes; bob() { KEEL_HOME=$PWD/bob keel "$@"; }; bob login bob.invite
        echo one | keel cp - keel://demo/p/m/old/f; keel share keel://demo/p/m/ bob --right write
        bob mount -b keel://demo/p/m g; mv g/old g/new; exits 1 'not permitted' ln -s new g/link
        exec 3>> g/new/f; flock 3; exits 4 locked keel mv keel://demo/p/m/new/f keel://demo/f; echo two >&3; exec 3>&-
        git init g/r; git -C g/r -c user.name=bob -c user.email=bob@example.org commit --allow-empty -m first
        bob unmount g; keel cp -r keel://demo/p/m back; git -C back/r log | grep first; test "$(xargs < back/new/f)" = 'one two'"#);
}

/// PR1.
#[test]
fn a_mount_neither_gives_up_nor_takes_a_shared_folders_name() {
    run(r#"
        for path in all/paper/a notes/b; do echo x | keel cp - keel://demo/$path; done
        link=$(keel link create keel://demo/all/paper/); keel mount -b keel://demo m
        exits 1 busy mv m/all/paper m/old; exits 1 busy mv m/all m/old; exits 1 busy rm -r m/all/paper
        exits 1 busy mv -T m/notes m/all/paper; test -d m/all/paper -a -f m/notes/b
        keel link rm demo $link; mv m/all m/old; rmdir m/old/paper; keel unmount m"#);
}

#[test]
fn a_mount_of_an_earlier_state_opens_no_version_that_was_erased_since_it_read_it() {
    run(r#"
        keel snapshot create keel://demo s; echo clean | keel cp - keel://demo/hello.txt
        keel mount -b keel://demo@s m; cat m/hello.txt
        keel snapshot rm keel://demo s; soon keel rm --erase-version 1 keel://demo/hello.txt
        soon exits 1 Input/output cat m/hello.txt; keel unmount m"#);
}

#[test]
fn the_copy_of_a_colleagues_version_keeps_its_labels() {
    run(r#"
        keel mount -b keel://demo m; cat m/hello.txt; echo theirs | keel cp --metadata sample=S12 - keel://demo/hello.txt
        echo mine > m/hello.txt; sync m; keel stat --json keel://demo/$(ls m | grep conflict) | grep S12
        exits 4 conflict keel unmount m"#);
}

#[test]
fn an_append_to_a_version_that_a_restore_has_dropped_is_refused_with_its_cause() {
    run_through_a_restore(
        r#"
        keel() { "$0" "$@"; }; echo lost | keel cp - keel://p/log; keel mount -b keel://p m; exec 3>> m/log
        touch opened; soon test -e recovered; keel accept-loss; ls m; echo more >&3; exec 3>&-
        exits 1 'a recovery that dropped it' keel unmount m; keel pending --copy-to out; grep -r more out"#,
    );
}

#[test]
fn syncing_and_unmounting_fail_while_a_dropped_save_is_not_accepted() {
    run_through_a_restore(
        r#"
        keel() { "$0" "$@"; }; keel mount -b keel://p m; keel mount -b keel://p other; echo lost > m/f; sync m
        touch opened; soon test -e recovered; sleep 1; exits 1 Input/output sync m; exits 4 accept-loss keel unmount m
        keel accept-loss; sync other; keel unmount other"#,
    );
}

#[test]
fn a_dropped_save_is_told_of_though_its_mount_was_killed() {
    run_through_a_restore(
        r#"
        keel() { "$0" "$@"; }; pids=
        for at in m other 'ro --read-only'; do "$0" mount keel://p $at & pids="$pids $!"; soon mountpoint -q ${at% *}; done
        start keel://p ended; echo lost > m/f; sync m; kill -9 $pids; wait $pids || true
        touch opened; soon test -e recovered; sleep 1; exits 4 accept-loss keel unmount m; keel unmount ro
        umount ended; wait $pid; exits 0 'notice   keel://p/: a recovery' keel pending
        keel accept-loss; keel unmount other"#,
    );
}

/// Once the script has made `opened`, a restore drops all that it has saved. Then there is a file `recovered`.
fn run_through_a_restore(script: &str) {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    let while_stopped = |cluster: &mut Installation, script| {
        let servers = ["a-1", "b-1", "c-1", "d-1"];
        servers.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
        for name in servers {
            succeeds(Command::new("sh").args(["-ec", script]).arg(cluster.path(name)));
            cluster.start(name);
        }
    };
    while_stopped(&mut cluster, "cp -a $0 $0.backup");
    cluster.await_all_well();
    let (una, mut mount) = (cluster.keel("una", &[]), Command::new("unshare"));
    mount.args(["--mount", "--pid", "--fork", "--mount-proc", "bash", "-exc", &format!("{PRELUDE}{script}")]);
    mount.arg(una.get_program()).current_dir(cluster.path(""));
    mount.envs(una.get_envs().filter_map(|(name, value)| Some((name, value?))));
    std::thread::scope(|scope| {
        scope.spawn(|| succeeds(&mut mount));
        eventually("the file is open", || cluster.path("opened").exists());
        while_stopped(&mut cluster, "rm -r $0; mv $0.backup $0; touch $0/data/restored");
        succeeds(&mut cluster.order(&["recover"]));
        fs::write(cluster.path("recovered"), "").unwrap();
    });
}

#[test]
fn a_restore_leaves_an_earlier_releases_lock_alone() {
    run(r#"
        start keel://demo m; mv m/hello.txt m/b; keel restore -r keel://demo
        test "$(keel ls -r keel://demo | xargs)" = 'b hello.txt'; sleep 2; then=$(date -u +%FT%TZ); sleep 2
        at=keel://demo; old_lock m
        keel restore -r --at $then --delete --yes keel://demo; keel ls -r keel://demo | grep keel-locks"#);
}
