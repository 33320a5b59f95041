#!/bin/bash
# marks: timing slow; needs: root mkfs.ext4 fstrim /dev/loop-control
# A server stops because a sync of its pack failed. Started again, it reads the lost bytes from the page cache, syncs
# again (which now succeeds, and writes nothing), and signs a receipt for them.
# Needs root, for a loop mount. About 90 seconds. With CONTROL=1 the server is killed, and no sync fails.
# With SMALL=1 the files are small, and are confirmed before the sync fails: the restart then drops their copy in the log.
. "$(dirname "$0")/servers.sh"
# Prints how many of 40 samples of a file are missing from a server's packs.
missing() { python3 - "$1" "$2"/data/packs/0* <<'P'
import sys
data, packs = open(sys.argv[1], "rb").read(), b"".join(open(p, "rb").read() for p in sys.argv[2:])
print(sum(data[at:at + 16] not in packs for at in range(1000, len(data) - 16, len(data) // 40)))
P
}

SERVERS="a-1 b-1 c-1 d-1"; found
# d-1 keeps its packs on a thinly provisioned ext4 volume. Writes to it fail while the pool beneath it is full.
mkdir -p pool d-1/data/packs && mount -t tmpfs -o size=400m pool pool && truncate -s 300M pool/volume &&
  mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 pool/volume && fallocate -l 300M pool/volume &&
  mount -o loop pool/volume d-1/data/packs && fstrim d-1/data/packs || exit 2
start $SERVERS; login b
keel project create p >/dev/null && head -c 100000 /dev/urandom | keel cp - keel://p/warm >/dev/null || exit 2
sleep 25; sync -f d-1/data/packs
stop a-1; sleep 5    # So the save needs the receipts of b-1, c-1 and d-1.
head -c 3000000 /dev/urandom > file
[ -n "$CONTROL" ] || cat /dev/zero > pool/ballast 2>/dev/null
mkdir small; split -b 30000 file small/
save() { if [ -z "$SMALL" ]; then keel cp file keel://p/file; else for f in small/*; do keel cp "$f" "keel://p/$f" || return; done; fi; }
save > cp.log 2>&1 & CP=$!
if [ -n "$CONTROL" ]; then sleep "0.${SMALL:+9}1"; stop d-1; fi
for _ in $(seq 400); do alive d-1 || break; sleep 0.1; done
alive d-1 && { echo "no sync failed"; exit 2; }
echo "d-1 has stopped: $(tail -1 d-1.log)"
rm -f pool/ballast; sleep 2; start d-1    # The fault passes, and the unit has Restart=on-failure and RestartSec=2.
wait $CP || save > cp.log 2>&1 || { cat cp.log; exit 2; }
echo "the save is confirmed: $(tail -1 cp.log)"
sleep 25; stop b-1 c-1 d-1
sync -f d-1/data/packs 2>/dev/null; umount d-1/data/packs && mount -o loop pool/volume d-1/data/packs || exit 2    # A clean reboot.
for s in $SERVERS; do echo "$s lacks $(missing file "$s") of 40 samples"; done
[ "$(missing file d-1)" -le 1 ] || { echo "BUG: d-1 signed for bytes that never reached its disk, so they are on two disks"; exit 1; }
