#!/bin/bash
# marks: strict; needs: root /dev/fuse
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, the locked file has one byte.
if $trigger; then : > lock; else echo > lock; fi
must keel cp lock keel://demo/lock
must keel mount -b --read-only keel://demo a; must keel mount -b --read-only keel://demo b
flock -s a/lock flock -s -w 5 b/lock touch both
keel unmount b; sleep 2
must keel project set demo --quota 1B
flock -s -w 5 a/lock touch full 2>&1 | sed 's/^/> at a full quota: /'
keel unmount a
[ -e both ] || say 1 "BUG: one reader's shared lock kept another reader's out"
[ -e full ] || say 1 "BUG: a reader got no shared lock at a full quota"
say 0 RIGHT
