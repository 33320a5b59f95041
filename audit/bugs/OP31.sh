#!/bin/bash
# marks: timing slow; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
secondaries="a-s b-s c-s"; found $old $secondaries; enrol una; una project create p > /dev/null || unsure project
prepare a-2; spec $old $secondaries a-2 > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ a-2; well
back_up; [ $control ] || echo lost | una cp - keel://p/f || unsure saving    # The trigger: a version whose bytes no backup has.
sleep 3; restore; keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
echo again | una cp - keel://p/f || unsure "saving again"
keel admin drain a-1 --yes 2>&1 | tail -1
keel admin remove a-1 --yes 2>&1 | tail -1 | tee said.txt
grep -q '^Removed' said.txt && { echo "RIGHT: the server can go"; exit 0; }
grep -q 'lacks the content' said.txt || unsure "it fails for another reason"
keel admin remove a-1 --lost --yes 2>&1 | tail -1 | grep -o 'That server.*'
echo "BUG: the ring still needs the copy on a-1, which has nothing that the members lack"; exit 1
