#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una
on() { keel admin private-by-default on --yes > /dev/null || unsure "the order failed"; sleep 2; }
if [ $control ]; then on; back_up; else sleep 2; back_up; on; fi    # The trigger: the order is newer than the backups.
una project create before | grep -q 'It is private' || unsure "the order did not hold"
restore; keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
keel accept-loss > /dev/null; una accept-loss > /dev/null; status | head -1

una project create trial > /dev/null || { echo "RIGHT: no project is created"; exit 0; }
echo PATIENT-7-HAS-MEASLES | una cp - keel://trial/notes || unsure saving; sleep 3
holders=$(grep -rl PATIENT-7-HAS-MEASLES [a-d]-1/data | cut -d/ -f1 | sort -u | xargs)
[ "$holders" ] || { echo "RIGHT: no server has the plain text"; exit 0; }
grep -qi 'private' recover.txt && { echo "RIGHT: recover said that the order was lost"; exit 0; }
echo "BUG: nobody turned private-by-default off, or said that it is off, and the plain text is on $holders"; exit 1
