#!/bin/bash
# marks: timing slow
# After the backups a file is saved again and moved to another project, and its old versions expire. All members are restored, and the recovery goes on from a secondary's state.
# With --control it is moved within its own project.
# shellcheck disable=SC1091,SC2015,SC2034,SC2035,SC2044,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old d-s; enrol una --site a; una project create p > /dev/null && una project create q > /dev/null || unsure project
head -c 1500000 /dev/urandom | base64 -w0 > thesis; head -c 3000000 /dev/urandom > later
una project set p --keep-for 5s --yes > /dev/null && una cp thesis keel://p/f > /dev/null || unsure save
sleep 2; back_up
[ "$1" = --control ] && at=p/g || at=q/f; una cp later keel://p/f && una mv keel://p/f keel://$at || unsure moving
sleep 20; una cat keel://p/f --version 1 > /dev/null && unsure "it has not expired"
restore; keel admin recover --yes > recover.txt 2>&1; tail -1 recover.txt; una accept-loss > /dev/null 2>&1
una cat keel://$at > /dev/null; [ $? = 7 ] || unsure "the latest bytes are not lost"
sleep 30; for n in $old; do kill ${pid[$n]}; wait ${pid[$n]}; keel admin salvage $n --to out-$n 2>&1 | grep -e ^Exp -e ^keel; done
echo "Packs that still have its bytes: $(grep -rlaF "$(head -c 100100 thesis | tail -c 60)" ?-1/data/packs | wc -l)"
for f in $(find out-* ?-1/data/set-aside -type f 2> /dev/null); do cmp -s $f thesis && { echo "RIGHT: it is kept, as $f"; exit 0; }; done
echo "BUG: every member had the file's bytes, and none can give them back"; exit 1
