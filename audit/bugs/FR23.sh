#!/bin/bash
# marks: timing slow; needs: root
# A restore has lost one version's bytes. Later two members are lost. With --control the restore lost no bytes.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old a-s b-s; enrol una; una project create p > /dev/null 2>&1 || unsure project
spares c-2 d-2; back_up; [ -n "$control" ] || echo lost | una cp - keel://p/f || unsure saving
sleep 3; restore; keel admin recover --yes > recover.txt 2>&1 || unsure "the first recovery"
echo again | una cp - keel://p/f || unsure "saving again"
stop c-1 d-1
keel admin recover --lost c-1,d-1 --yes > out.txt 2>&1; code=$?
grep -A5 -m1 '^ring 1 ' out.txt | tail -1; tail -1 out.txt; echo "recover exited with $code"
[ $code = 0 ] && exit 0
grep -q 'lacks the content' out.txt || unsure "something else is wrong"
grep -A5 -m1 '^ring 1 ' out.txt | grep -q 'SAVES MAY BE LOST' || unsure "the plan did not warn"
echo "BUG: the plan said that bytes may be lost, the operator agreed, and recover fails for those bytes"; exit 1
