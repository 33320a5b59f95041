#!/bin/bash
# marks: timing
# A restore is run again in a private project whose key changed after that time. With --control it did not change.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create p --private; must keel project set p --keep-versions 1 --yes
echo good | must keel cp - keel://p/d/a; sleep 4; moment=$(date -u +%FT%T.%6NZ); sleep 4
for n in a junk; do echo bad | must keel cp - keel://p/d/$n; done
[ "$CONTROL" ] || must keel unshare p "$(keel admin keygen vandal.key)"
must keel restore -r --at "$moment" keel://p/d
keel restore -r --delete --at "$moment" keel://p/d
case $? in 0) say 0 "the restore is complete";; 3) say 1 "the second run calls the restored file unknown, and deletes nothing";; esac
