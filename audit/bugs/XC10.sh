#!/usr/bin/env bash
# marks: timing; needs: root
# A removable XFS disk below a synced folder is swapped for another, which gets the same device. `sync --delete` does not stop.
# --control uses ext4. It needs root, loop devices and xfsprogs.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
trap 'finish; losetup -d "$device" 2>/dev/null' EXIT
kind=xfs; [ "$1" = --control ] && kind=ext4
found; start $SERVERS; login a
keel project create demo >/dev/null 2>&1 || exit 2
for disk in first second; do truncate -s 320M $disk && mkfs.$kind -q $disk || exit 2; done
mkdir -p lab/usb; for n in 1 2 3 4 5 6; do echo $n > lab/notes-$n; done
device=$(losetup --find --show first) && mount "$device" lab/usb || exit 2
for n in 1 2 3 4; do echo "scan $n" > lab/usb/scan-$n; done
keel sync --delete lab keel://demo/lab >/dev/null || exit 2
# The second disk takes the first one's place in the drive.
umount lab/usb && dd if=second of="$device" bs=4M conv=fsync status=none && mount "$device" lab/usb || exit 2
keel sync --delete lab keel://demo/lab; code=$?
listing=$(keel ls -r keel://demo/lab/) || exit 2
left=$(grep -c scan- <<< "$listing")
echo "with another $kind disk in that place, the sync exited with $code, and Keel has $left of the first disk's 4 files"
[ "$left" = 4 ]
