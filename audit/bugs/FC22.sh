#!/bin/bash
# marks: strict; needs: root mkfs.ntfs ntfs-3g
# One NTFS disk is mounted in the place of another. With --control both are ext4.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
export SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
found; start a-1 b-1 c-1 d-1; login a; keel project create demo > /dev/null || exit 2
plug() { truncate -s 40M "$1"
  if [ "$2" = --control ]; then mkfs.ext4 -q "$1" && mount -o loop "$1" lab/usb; else mkfs.ntfs -qFf "$1" > /dev/null 2>&1 && ntfs-3g "$1" lab/usb; fi || exit 2; }
mkdir -p lab/usb; for n in $(seq 8); do echo "$n" > "lab/$n"; done
plug first "$1"; for n in x y z; do echo $n > lab/usb/$n; done
keel sync lab keel://demo/lab && umount lab/usb || exit 2
plug second "$1"; keel sync --delete lab keel://demo/lab; echo "exit code $?"
keel cat keel://demo/lab/usb/x > /dev/null
case $? in 0) echo "the first disk's files are still in Keel";; 3) echo "BUG: the first disk's files were deleted"; exit 1;; *) exit 2;; esac
