#!/bin/bash
# marks: timing slow; needs: root
# After a restore, a file's later versions have no bytes, and the backups' version then expires. With --control it does not.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old a-s b-s c-s; enrol una; una project create p > /dev/null || unsure project
echo THE-BACKED-UP-THESIS | una cp - keel://p/f || unsure saving; sleep 3; back_up
for v in second third; do echo $v | una cp - keel://p/f || unsure saving; done; sleep 5
restore; keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
una accept-loss > /dev/null 2>&1; una cat --version 1 keel://p/f || unsure "the recovery did not keep it"
# The short limit stands for the default of 30 days.
[ $control ] || una project set p --keep-for 2s --yes > /dev/null || unsure setting; sleep 15
for v in 1 2 3; do una cat --version $v keel://p/f && { echo "RIGHT: some version can be read"; exit 0; }; codes+=$?; done
grep -rqs THE-BACKED-UP-THESIS [a-d]-1/data/set-aside && { echo "RIGHT: it is set aside"; exit 0; }
[ $codes = 337 ] || unsure "the reads exit with $codes"
echo "BUG: the file's only version with bytes has expired"; exit 1
