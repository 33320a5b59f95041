#!/bin/bash
# marks: timing; needs: root /dev/fuse
# A restore drops a chmod of the mounted folder itself. With --control its parent is mounted.
# shellcheck disable=SC1091,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; mkdir m; mkdir -m 755 d
{ una project create p && una cp -r d keel://p/d; } > /dev/null || unsure "the project"
address=keel://p/d folder=m; [ -z "$control" ] || address=keel://p folder=m/d
KEEL_HOME=$top/una keel mount $address m > mount.log 2>&1 &
for _ in $(seq 50); do mountpoint -q m && break; sleep 0.2; done
back_up
{ mountpoint -q m && chmod 700 $folder && sync m; } || unsure "the mount"
restore
keel admin recover --yes > recover.txt 2>&1 || unsure "the recovery"
una accept-loss; sleep 5; ls m > /dev/null || unsure "the listing"
mode=$(stat -c %a $folder); umount -l m; echo "the mount shows $mode"; [ "$mode" = 755 ]
