#!/bin/bash
# marks: timing; needs: root mkfs.btrfs
# A name on Btrfs is replaced without pause while `cp -r` lists its folder. With --control the disk is ext4.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
kind=btrfs; [ -z "$control" ] || kind=ext4
mkdir disk; truncate -s 320M image && "mkfs.$kind" -q image > /dev/null && mount -o loop image disk || exit 2
found; start $SERVERS; login a; keel project create demo > /dev/null || exit 2
mkdir disk/d; (cd disk/d && seq -f %0200.0f 3000 | xargs touch checkpoint)
python3 -c 'import os
while True: open("disk/next", "w").close(); os.rename("disk/next", "disk/d/checkpoint")' & writer=$!
code=0
for n in $(seq 40); do
  keel cp -r --exclude '0*' disk/d "keel://demo/$n" > /dev/null 2>&1 || continue
  keel stat "keel://demo/$n/checkpoint" > /dev/null 2>&1
  [ $? = 3 ] && { echo "BUG: copy $n exits with 0, and lacks a file that was never absent"; code=1; break; }
done
kill $writer; exit $code
