#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; una project create p > /dev/null || unsure project; sleep 2
[ $control ] || stop d-1    # The trigger: the survivor misses the save, so the recovery drops it.
head -c 3000000 /dev/urandom > f; una cp f keel://p/f || unsure saving; sleep 8
stop a-1 b-1 c-1; [ $control ] || start d-1; sleep 2
new="a-2 b-2 c-2"; prepare $new; spec $old $new > cluster.toml
keel admin add cluster.toml --yes > /dev/null 2>&1 || unsure adding; install_ $new; sleep 3
keel admin recover --yes --lost a-1,b-1,c-1 > recover.txt 2>&1 || { tail recover.txt; unsure recovering; }
keel accept-loss > /dev/null; una accept-loss > /dev/null; keel admin add cluster.toml --yes > /dev/null
start a-1 b-1; sleep 30; status | grep set-aside    # Two come back. c-1 is still off, with a whole disk.

keel admin drain a-1 b-1 --yes | tail -1
keel admin remove a-1 b-1 c-1 --yes 2>&1 | tee removed.txt    # With no --lost.
if grep -q 'wipe their disks' removed.txt && ! grep -qE 'set.aside|dropped' removed.txt; then stop a-1 b-1; rm -r [abc]-1/data; else echo "RIGHT: it refuses, or warns"; exit 0; fi
una cat keel://p/f | cmp -s - f && { echo "RIGHT: the ring has the file"; exit 0; }
while read -r kept; do cmp -s f $kept && { echo "RIGHT: $kept has the file"; exit 0; }; done < <(find [a-e]-?/data/set-aside -type f 2>/dev/null)
echo "BUG: remove said to wipe the disks with the only copies of a confirmed save"; exit 1
