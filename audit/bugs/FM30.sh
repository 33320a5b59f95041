#!/bin/bash
# marks: timing; needs: root /dev/fuse
# shellcheck disable=SC1091,SC2154,SC2086
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; una project create p > /dev/null || unsure project
mkdir m; KEEL_HOME=$top/una keel mount keel://p m > mount.log 2>&1 & mount=$!
until mountpoint -q m; do sleep 1; done
back_up; echo x > m/f; sync m || unsure saving
restore; keel admin recover --yes > recover.txt 2>&1 || unsure "the recovery"
[ "$1" != --control ] || una accept-loss
sync m; umount m; wait $mount
if una pending | grep 'keel://p/a recovery'; then echo BUG; exit 1; fi
echo RIGHT
