#!/bin/bash
# marks: timing; needs: root $KEEL_EARLIER
# 0.1.0 adds a server after the backups. Then come an upgrade and a restore, during which that server is off.
# It is then given the files of the repeated `add`. With --control it keeps its own.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
now=$PATH; PATH=$KEEL_EARLIER:$PATH; status() { keel status; }
found $old; enrol una; sleep 2; back_up; cp -a admin admin.backup
sites+=" e"; spares e-1
una project create q --site e > /dev/null && echo precious | una cp - keel://q/f || unsure saving; sleep 5
stop e-1; PATH=$now; restore; rm -r admin; mv admin.backup admin
keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
keel accept-loss > /dev/null 2>&1; keel admin add cluster.toml --yes | tail -3
[ $control ] || cp keel-servers/e-1/founding.keel e-1/    # The trigger.
start e-1; sleep 20
keel admin recover --yes | tail -3
una accept-loss > /dev/null 2>&1; una cat keel://q/f && { echo "RIGHT: the file is read back"; exit 0; }
grep -rqs precious ./*/data/set-aside && { echo "RIGHT: the file is set aside"; exit 0; }
echo "BUG: e-1 lost no disk, and no recovery brings its project back"; exit 1
