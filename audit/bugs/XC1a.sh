#!/bin/bash
# marks: timing; needs: root /dev/fuse mkfs.ext4 setpriv
# A sync runs during another user's long direct write. With --control the write ends first.
# The write stops half way, since its second half comes from a mount that is paused.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/mounts.sh" || exit 2
found; start $SERVERS; sleep 3; login a
letters() { head -c $2 /dev/zero | tr '\0' $1; }
keel project create lab > /dev/null && letters B 8M | keel cp - keel://lab/half || cannot "no project"; mnt keel://lab A
mkdir disk; truncate -s 200M disk.img; mkfs.ext4 -q -b 4096 disk.img && mount -o loop disk.img disk || cannot "no disk"
mkdir disk/data; letters A 16M > disk/data/array; chown nobody disk/data/array; sync -f disk
send() { timeout 40 setpriv --bounding-set -lease keel sync disk/data keel://lab/data; }    # As any user but the file's owner.
send || cannot "no first sync"
python3 - $M <<'PYTHON' &
import mmap, os, signal, sys
first, second = mmap.mmap(-1, 8 << 20), mmap.mmap(os.open("A/half", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
first.write(b"B" * len(first))
os.kill(int(sys.argv[1]), signal.SIGSTOP)
assert os.pwritev(os.open("disk/data/array", os.O_WRONLY | os.O_DIRECT), [first, second], 0) == 16 << 20
PYTHON
writer=$!; sleep 8
[ $control ] || { kill -0 $writer || cannot "the write did not stop"; send; }
kill -CONT $M; wait $writer || cannot "the write failed"; sleep 3
send && keel cat keel://lab/data/array > got || cannot "no last sync"
cmp got disk/data/array && { echo "RIGHT: Keel has the whole write"; exit 0; }
echo "BUG: the last sync exits with 0, and Keel's file has $(tr -d B < got | wc -c) old bytes"; exit 1
