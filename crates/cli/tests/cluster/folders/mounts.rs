//! Disks that fail to mount, and disks that ignore case. These need root, `/dev/fuse` and ntfs-3g.

use crate::harness::Cluster;
use crate::projects::Shell;

/// Runs a script among mounts of its own. In it, `exits CODE TEXT COMMAND...` checks how a command fails.
fn with_own_mounts(script: &str) {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let exits = r#"exits() { code=$1 text=$2; shift 2; got=0; said=$("$@" 2>&1) || got=$?; echo "$said" >&2; test $got = $code -a "${said#*"$text"}" != "$said"; }"#;
    shell.write("script", format!("{exits}\n{script}"));
    shell.script("unshare --mount sh -ex script");
}

#[test]
fn a_disk_that_has_failed_to_mount_deletes_nothing() {
    with_own_mounts(
        "mkdir -p whole part/disk; for n in 1 2 3 4 5 6; do echo $n > part/$n; done
         for case in whole:whole part:part/disk; do
           top=${case%:*} disk=${case#*:}; mount -t tmpfs disk $disk; echo 1 > $disk/only
           keel sync --delete $top keel://demo/$top; umount $disk; echo started > $disk/log
           exits 4 'failed to mount' keel sync --delete $top keel://demo/$top
           keel sync $top keel://demo/$top
           exits 4 'failed to mount' keel sync --delete $top keel://demo/$top
           keel cat keel://demo/$disk/only; keel sync --delete --yes $top keel://demo/$top
           exits 3 deleted keel cat keel://demo/$disk/only
         done
         mkdir fetched; mount -t tmpfs disk fetched; keel sync keel://demo/whole fetched/new; umount fetched
         mkdir fetched/new; exits 4 'failed to mount' keel sync --delete fetched/new keel://demo/whole",
    );
}

/// This one also lists every name in small letters.
const IGNORES_CASE: &str = "truncate -s 32M image; mkdir disk; mkntfs -q -F -f image 2>/dev/null
    lowntfs-3g -o ignore_case image disk; trap 'umount disk' EXIT; echo mouse > a; echo human > b";

#[test]
fn names_that_the_disk_takes_for_one_are_named_and_not_copied() {
    with_own_mounts(&format!(
        "{IGNORES_CASE}
         for name in Sod1.fa Run/x other; do keel cp a keel://demo/g/$name; done; keel sync keel://demo/g disk/old
         for name in SOD1.fa run/y; do keel cp b keel://demo/g/$name; done
         for command in 'cp -r' sync 'sync --delete --force --discard'; do
           for top in new old; do
             exits 1 'SOD1.fa and Sod1.fa' keel $command --keep-going keel://demo/g disk/$top
             exits 1 'Run and run' keel $command --keep-going keel://demo/g disk/$top
           done
           test \"$(ls -A disk/new)\" = other; cmp a disk/old/Sod1.fa; cmp a disk/old/Run/x; rm -r disk/new
         done
         exits 1 'SOD1.fa and Sod1.fa' keel cp keel://demo/g/Sod1.fa keel://demo/g/SOD1.fa disk/
         keel sync keel://demo/g tells-apart; cmp b tells-apart/SOD1.fa; cmp a tells-apart/Sod1.fa"
    ));
}

#[test]
fn a_name_that_only_changes_its_case_is_deleted_on_neither_side() {
    with_own_mounts(&format!(
        "{IGNORES_CASE}
         for force in '' --force; do
           at=keel://demo/paper$force here=disk/paper$force
           for name in draft.txt edited figures/one other; do keel cp a $at/$name; done; keel sync $at $here
           keel mv $at/draft.txt $at/Draft.txt; keel mv -r $at/figures $at/Figures; keel rm $at/edited; keel cp b $at/Edited
           keel sync --delete $force $at $here; cmp a $here/Draft.txt; cmp a $here/Figures/one; cmp b $here/Edited
           cp b $here/figures/two; keel sync --delete $here $at; keel verify -r $at --local $here --exclude '.keel-kept-*' > said || true
           test \"$(grep 'NOT SAVED' said | grep -v 'other permissions')\" = ''
           test \"$(keel ls -r $at | cut -d/ -f2- | xargs)\" = 'Draft.txt Edited Figures/one Figures/two other'
         done"
    ));
}

#[test]
fn a_download_resumes_only_from_bytes_that_the_disk_has() {
    // The pool is that of a thin volume, whose writes fail while it is full.
    with_own_mounts(
        "mkdir pool disk; head -c 24M /dev/urandom > scan; keel cp scan keel://demo/d/scan
         mount -t tmpfs -o size=400M pool pool; truncate -s 320M pool/image
         mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard pool/image; fallocate -l 320M pool/image
         mount -o loop pool/image disk; mkdir disk/d; sync -f disk; fstrim disk
         mount -o remount,size=$(($(du -m pool/image | cut -f1) + 8))M pool
         exits 1 'cannot write' keel sync keel://demo/d disk/d
         mount -o remount,size=400M pool; keel sync keel://demo/d disk/d
         umount disk; mount -o loop pool/image disk; cmp disk/d/scan scan",
    );
}

#[test]
fn a_file_is_not_saved_in_the_middle_of_one_write() {
    // The second half of the write comes from a mount that is stopped, so the call lasts until that goes on.
    with_own_mounts(
        r#"mkdir d; head -c 2M /dev/zero > d/array; head -c 2M /dev/urandom > new; keel cp new keel://demo/new
         keel mount keel://demo m & mount=$!; trap 'kill -9 $mount' EXIT; until mountpoint -q m; do sleep 0.1; kill -0 $mount; done
         python3 - $mount <<'END' &
import mmap, os, signal, sys
new = mmap.mmap(os.open("m/new", os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.kill(int(sys.argv[1]), signal.SIGSTOP)
os.writev(os.open("d/array", os.O_WRONLY), [open("new", "rb").read(1 << 20), memoryview(new)[1 << 20:]])
END
         writer=$!; until cmp -s -n 4096 new d/array; do sleep 0.1; kill -0 $writer; done; sleep 3.2
         (sleep 3; kill -CONT $mount) & keel cp d/array keel://demo/copy & copy=$!
         keel sync d keel://demo/d; wait $copy; wait $writer; keel sync d keel://demo/d
         keel cat keel://demo/d/array | cmp - new; keel cat --version 1 keel://demo/d/array | cmp - new
         keel cat keel://demo/copy | cmp - new"#,
    );
}

#[test]
fn a_stamp_is_not_trusted_if_a_program_had_the_file_open() {
    // An edit of the disk's image moves no time, like the end of a long write. The closed file shows that.
    with_own_mounts(
        "mkdir top; truncate -s 32M image; mkfs.ext4 -q image; device=$(losetup --find --show image); trap 'losetup -d $device' EXIT
         mount $device top; printf draft | tee top/uploaded top/closed > top/compared; keel cp top/compared keel://demo/d/
         sleep 3.2; keel sync top keel://demo/d 3<> top/uploaded 4<> top/compared; umount top
         LC_ALL=C sed s/draft/final/g $device > edited; dd if=edited of=$device bs=1M conv=fsync; mount $device top
         keel sync top keel://demo/d
         test $(keel cat keel://demo/d/uploaded keel://demo/d/compared keel://demo/d/closed) = finalfinaldraft",
    );
}

#[test]
fn a_stamp_is_recorded_only_for_bytes_that_the_disk_has() {
    with_own_mounts(
        "mkdir disk; truncate -s 32M image; mkfs.ext4 -q image; mount -o loop image disk; mkdir disk/top
         echo 'only in memory so far' > disk/top/file; sleep 3.2; keel sync disk/top keel://demo/d
         grep -q 'only in memory so far' image",
    );
}

#[test]
fn a_stamp_is_not_trusted_during_a_direct_write_of_any_user() {
    // The second half of each write comes from a mount that is stopped. The sync gets a lease only on its own file.
    with_own_mounts(
        r#"mkdir disk; truncate -s 200M image; mkfs.ext4 -q -b 4096 image; mount -o loop image disk; mkdir disk/d
         head -c 16M /dev/zero | tee disk/d/own > disk/d/anothers; chown nobody disk/d/anothers; sync -f disk
         head -c 16M /dev/urandom > new; keel cp new keel://demo/new
         keel mount keel://demo m & mount=$!; trap 'kill -9 $mount' EXIT; until mountpoint -q m; do sleep 0.1; kill -0 $mount; done
         python3 - $mount <<'END'
import concurrent.futures, mmap, os, signal, subprocess, sys, time
sync = "setpriv --bounding-set -lease keel sync disk/d keel://demo/d".split()
first, new = mmap.mmap(-1, 8 << 20), mmap.mmap(os.open("m/new", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
first.write(open("new", "rb").read(8 << 20))
# It starts now, since a fork would wait for the writes.
during = subprocess.Popen(["sh", "-c", 'read line; exec "$@"', "sh", *sync], stdin=subprocess.PIPE)
files = [os.open(f"disk/d/{name}", os.O_WRONLY | os.O_DIRECT) for name in ("own", "anothers")]
with concurrent.futures.ThreadPoolExecutor() as pool:
    stopped = concurrent.futures.Future()
    write = lambda file: stopped.result() or os.pwritev(file, [first, memoryview(new)[8 << 20:]], 0)
    written = pool.map(write, files)
    stopped.set_result(os.kill(int(sys.argv[1]), signal.SIGSTOP))
    time.sleep(4)
    try:
        during.communicate(b"go\n", timeout=20)
    except subprocess.TimeoutExpired:
        pass
    os.kill(int(sys.argv[1]), signal.SIGCONT)
    assert list(written) == [16 << 20] * 2
during.wait()
subprocess.run(sync, check=True)
END
         for name in own anothers; do keel cat keel://demo/d/$name | cmp - new; done"#,
    );
}

#[test]
fn a_stamp_is_not_trusted_in_an_overlay() {
    // A read maps a page of a tmpfs writable, so the write after it moves no time.
    with_own_mounts(
        r#"mkdir memory top; mount -t tmpfs memory memory; mkdir memory/lower memory/upper memory/work
         mount -t overlay -o lowerdir=memory/lower,upperdir=memory/upper,workdir=memory/work top top
         printf draft > top/array; sleep 3.2; keel sync top keel://demo/d
         python3 -c 'import mmap; mapped = mmap.mmap(0, 0); mapped[:] = mapped[:].upper()' <> top/array
         keel sync top keel://demo/d; test $(keel cat keel://demo/d/array) = DRAFT"#,
    );
}

#[test]
fn a_name_that_is_replaced_during_a_listing_is_listed() {
    with_own_mounts(
        r#"mkdir disk; truncate -s 320M image; mkfs.btrfs -q image; mount -o loop image disk; mkdir disk/d
         (cd disk/d; seq -f %0200.0f 3000 | xargs touch; touch checkpoint); keel sync --exclude '0*' disk/d keel://demo/d
         python3 -c 'import os
while True: open("disk/next", "w").close(); os.rename("disk/next", "disk/d/checkpoint")' & trap "kill $!" EXIT
         for turn in $(seq 20); do keel sync --delete --dry-run --exclude '0*' disk/d keel://demo/d; done > said
         test -z "$(grep delete said)""#,
    );
}

#[test]
fn a_full_disk_hides_no_update_and_no_answer_goes_unrecorded() {
    with_own_mounts(
        r#"mkdir disk set; echo 1 > set/a; keel cp set/a keel://demo/gone/; mount -t tmpfs -o size=2m disk disk
         cp -a $KEEL_HOME disk/profile; cat /dev/zero > disk/fill || true; keel rm keel://demo/gone/a
         for command in 'cp set/a keel://demo/a' 'rm keel://demo/hello.txt' 'publish set keel://demo/set' 'du keel://demo/gone'; do
           exits 1 'cannot write to the profile' env KEEL_HOME=disk/profile keel $command
         done
         test "$(keel ls -r keel://demo)" = hello.txt
         exits 5 'saved keel://demo/a as version 1' sh -c 'keel cp set/a keel://demo/a > /dev/full'
         rm disk/fill; mkfifo pipe; (exec 3> pipe; cat /dev/zero > disk/fill || echo 1 >&3) &
         exits 5 'saved keel://demo/b as version 1' env KEEL_HOME=disk/profile keel cp pipe keel://demo/b"#,
    );
}

#[test]
fn a_missing_bind_mount_deletes_nothing() {
    with_own_mounts(
        "mkdir -p work/data store/sub; touch work/1 work/2 store/sub/x store/sub/y; mount --bind store work/data
         keel sync work keel://demo/work; umount work/data; exits 4 'failed to mount' keel sync --delete work keel://demo/work
         mount --bind store work/data; rm store/sub/y; keel sync --delete work keel://demo/work; keel cat keel://demo/work/data/sub/x",
    );
}

#[test]
fn another_xfs_disk_on_the_same_device_deletes_nothing() {
    with_own_mounts(
        "mkdir -p lab/usb; touch lab/1 lab/2; truncate -s 320M image; device=$(losetup --find --show image); trap 'losetup -d $device' EXIT
         mkfs.xfs -q $device; mount $device lab/usb; touch lab/usb/x lab/usb/y; keel sync lab keel://demo/lab
         umount lab/usb; mount $device lab/usb; rm lab/usb/y; keel sync --delete lab keel://demo/lab
         umount lab/usb; mkfs.xfs -qf $device; mount $device lab/usb; exits 4 'failed to mount' keel sync --delete lab keel://demo/lab",
    );
}

#[test]
fn a_missing_bind_mount_at_the_top_deletes_nothing() {
    with_own_mounts(
        "mkdir data store; touch store/x store/y; mount --bind store data
         keel sync data keel://demo/data; umount data; exits 4 'failed to mount' keel sync --delete data keel://demo/data
         mount --bind store data; rm store/y; keel sync --delete data keel://demo/data; keel cat keel://demo/data/x",
    );
}

#[test]
fn another_ntfs_disk_deletes_nothing() {
    // An image is known by its name, and a device by the link that udev would make.
    with_own_mounts(
        "mkdir -p lab/usb dev; touch lab/1 lab/2; truncate -s 32M one two; mkntfs -qFf one; mkntfs -qFf two
         ntfs-3g one lab/usb; trap 'umount lab/usb' EXIT; touch lab/usb/x lab/usb/y lab/usb/z; keel sync lab keel://demo/lab
         plug() { umount lab/usb; for try in $(seq 300); do ntfs-3g $1 lab/usb && return; sleep 0.2; done; false; }
         plug two; exits 4 'failed to mount' keel sync --delete lab keel://demo/lab
         plug one; rm lab/usb/z; keel sync --delete lab keel://demo/lab
         truncate -s 32M three; device=$(losetup --find --show three); trap 'losetup -d $device; umount lab/usb' EXIT
         mount -t tmpfs dev dev; mkdir -p dev/disk/by-uuid; cp -a $device /dev/fuse /dev/null /dev/urandom dev; mount --bind dev /dev
         ln -s $device dev/disk/by-uuid/AAAA; mkntfs -qFf $device; plug $device; touch lab/usb/x; keel sync lab keel://demo/other
         rm lab/usb/x; mv dev/disk/by-uuid/AAAA dev/disk/by-uuid/BBBB; exits 4 'failed to mount' keel sync --delete lab keel://demo/other
         mv dev/disk/by-uuid/BBBB dev/disk/by-uuid/AAAA; keel sync --delete lab keel://demo/other",
    );
}

#[test]
fn what_a_download_has_done_outlasts_a_power_cut() {
    // A copy of the image has only what has reached the device.
    with_own_mounts(
        r#"mkdir -p up/private disk; echo 1 > up/private/file; truncate -s 320M image; mkfs.btrfs -q image
         mount -o loop,commit=300 image disk; mkdir disk/copies; keel sync up keel://demo/d; keel sync keel://demo/d disk/d; sync -f disk
         chmod 700 up/private; chmod 600 up/private/file; keel sync up keel://demo/d; keel sync keel://demo/d disk/d
         keel cp keel://demo/hello.txt disk/copies; cp --sparse=always image after; umount disk; cat after > image; mount -o loop image disk
         test "$(stat -c %a disk/d/private disk/d/private/file | xargs) $(ls -A disk/copies)" = '700 600 hello.txt'"#,
    );
}

#[test]
fn a_name_that_keel_lacks_is_listed_though_it_is_replaced_without_pause() {
    with_own_mounts(
        r#"mkdir disk; truncate -s 320M image; mkfs.btrfs -q image; mount -o loop image disk; mkdir disk/d
         (cd disk/d; seq -f %0200.0f 3000 | xargs touch; touch checkpoint)
         python3 -c 'import os
while True: open("disk/next", "w").close(); os.rename("disk/next", "disk/d/checkpoint")' & trap "kill $!" EXIT
         for turn in $(seq 40); do keel sync --dry-run --exclude '0*' disk/d keel://demo/d | grep checkpoint; done"#,
    );
}

#[test]
fn a_sync_replaces_nothing_that_came_from_another_folder_at_its_path() {
    with_own_mounts(
        "mkdir -p work 1/out 2/out; for job in 1 2; do echo $job > $job/out/summary; done
         for top in work work/out; do
           at=keel://demo/$(basename $top); mount --bind 1 work; keel sync $top $at; umount work
           mount --bind 2 work; exits 4 'another disk' keel sync $top $at; umount work
           mount --bind 1 work; echo more >> work/out/summary; keel sync $top $at; umount work
           mount --bind 2 work; keel sync --yes $top $at; umount work
         done
         mount --bind 1 1; keel sync 1/out keel://demo/same; umount 1; echo last > 1/out/summary; keel sync 1/out keel://demo/same",
    );
}

#[test]
fn a_new_folder_with_a_removed_ones_inode_is_another_mount() {
    with_own_mounts(
        "mkdir disk out; truncate -s 16M image; mkfs.ext4 -q -I 256 image; mount -o loop image disk
         job() { mkdir disk/job; echo $1 > disk/job/summary; mount --bind disk/job out; }
         job 1; keel sync out keel://demo/out; umount out; rm -r disk/job
         job 22; exits 4 'another disk' keel sync out keel://demo/out",
    );
}

#[test]
fn a_folder_that_is_bound_over_a_synced_one_replaces_nothing() {
    with_own_mounts(
        "mkdir -p out/sub job/sub; echo host > out/sub/f; echo container > job/sub/f; save() { keel sync out keel://demo/out; }
         save
         for part in . sub; do mount --bind job/$part out/$part; exits 4 'another disk' save; umount out/$part; done
         mount --bind out out; echo more >> out/sub/f; save; umount out; echo more >> out/sub/f; save
         rm -r out; mkdir -p out/sub; echo rebuilt > out/sub/f; save",
    );
}

#[test]
fn a_folder_that_is_bound_within_the_last_jobs_replaces_nothing() {
    with_own_mounts(
        "mkdir -p home/out job; echo 1 > home/out/f; echo second > job/f; save() { keel sync home/out keel://demo/out; }
         mount --bind home home; save
         mount --bind job home/out; exits 4 'another disk' save; umount home/out; test $(keel cat keel://demo/out/f) = 1
         umount home; mount --bind . .; cd $PWD; echo more >> home/out/f; save",
    );
}

#[test]
fn a_sync_that_cannot_narrow_a_colleagues_file_says_so() {
    with_own_mounts(
        "mkdir up shared; echo 1 > up/f; chmod 664 up/f; cp -p up/f shared; keel sync up keel://demo/s
         chown 4321 shared/f; fetch() { setpriv --bounding-set=-fowner keel sync keel://demo/s shared; }; fetch
         chmod 600 up/f; keel sync up keel://demo/s; for turn in 1 2; do exits 1 'only its owner' fetch; done
         test \"$(stat -c '%a %u' shared/f) $(ls -A shared)\" = '664 4321 f'; rm shared/f; fetch; test $(stat -c %a shared/f) = 600",
    );
}

#[test]
fn a_file_is_kept_where_a_lease_may_miss_its_writer() {
    // The mapping outlives its descriptor, which hides it from an overlay's lease.
    with_own_mounts(&format!(
        r#"{IGNORES_CASE}
         mkdir lower upper work top; mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work top top
         echo first | keel cp - keel://demo/d/log; for at in disk top; do keel sync keel://demo/d $at/d; done
         echo later | keel cp - keel://demo/d/log
         keel sync keel://demo/d disk/d; grep -r first disk/d/.keel-kept-*
         python3 -c 'import ctypes, os
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
file = os.open("top/d/log", os.O_RDWR); mapped = libc.mmap(None, 5, 3, 1, file, 0); os.close(file)
os.system("keel sync keel://demo/d top/d"); ctypes.memmove(mapped, b"found", 5)'
         grep -r found top/d"#
    ));
}

#[test]
fn a_sync_sends_no_permissions_that_the_last_download_could_not_set() {
    with_own_mounts(
        "mkdir -p up/sub; chmod 775 up/sub; echo 1 > up/sub/f; cp -a up shared; chown 4321 shared/sub
         chmod 775 up/sub; keel sync up keel://demo/s; both() { setpriv --bounding-set=-fowner keel sync $1 $2; }
         mode() { rm -rf out; keel cp -r keel://demo/s out > log; stat -c %a out/sub; }
         both keel://demo/s shared; chmod 700 up/sub; keel sync up keel://demo/s; both keel://demo/s shared
         sleep 1.1; touch shared/sub/new; both shared keel://demo/s; test $(mode) = 700; test -e out/sub/new
         chmod 750 shared/sub; both shared keel://demo/s; test $(mode) = 750",
    );
}

#[test]
fn an_edit_on_a_disk_without_permissions_leaves_those_in_keel() {
    with_own_mounts(&format!(
        "{IGNORES_CASE}
         mkdir -p up/sub; echo 1 > up/sub/secret; chmod 700 up/sub; chmod 600 up/sub/secret; keel sync up keel://demo/s
         keel sync keel://demo/s disk/s; echo 22 > disk/s/sub/secret; touch -d tomorrow disk/s/sub; keel sync disk/s keel://demo/s
         keel cp -r keel://demo/s out; test \"$(stat -c '%a' out/sub out/sub/secret | xargs) $(cat out/sub/secret)\" = '700 600 22'"
    ));
}
