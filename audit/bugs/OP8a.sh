#!/bin/bash
# marks: timing; needs: root
# A server that was added after the backups is off during the recovery and the repeated `add`. With --control it runs.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; sleep 2; back_up; cp -a admin admin.backup
sites+=" e"; spares e-1
una project create q --site e > /dev/null && echo precious | una cp - keel://q/f || unsure saving; sleep 5
[ $control ] || stop e-1
restore; rm -r admin; mv admin.backup admin
keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
keel accept-loss > /dev/null 2>&1; keel admin add cluster.toml --yes | tail -3
[ $control ] || start e-1; sleep 20
una accept-loss > /dev/null 2>&1; una cat keel://q/f && { echo "RIGHT: the file is read back"; exit 0; }
status > status.txt; grep -E '^(t:|!)' status.txt
grep -q '^!.*recover' status.txt && { echo "RIGHT: status asks for a recovery"; exit 0; }
echo "BUG: e-1 has a ring whose files cannot be read, and status does not say so"; exit 1
