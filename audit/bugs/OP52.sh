#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154,SC2016
# Two servers are lost. Their successors are added one by one, as they arrive. --control adds both in one run.
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found a-1 b-1 c-1 d-1; enrol una
una project create reef >/dev/null && echo one | una cp - keel://reef/f >/dev/null || unsure saving
stop c-1 d-1
add() { prepare "$@"; spec "${!line[@]}" > cluster.toml; keel admin add cluster.toml --yes >/dev/null 2>&1 || unsure adding; install_ "$@"; }
if [ "$1" = --control ]; then add d-2 c-2; else add d-2; add c-2; fi
sleep 2
keel admin recover --lost c-1,d-1 --yes > recover.txt 2>&1 || { tail recover.txt; unsure "recover failed"; }
echo "recover exited with 0"; grep -m1 next recover.txt; sleep 3
status | grep '^!' | tee found.txt
keel admin ok-to-stop b-1 || unsure "ok-to-stop said no"
stop b-1; sleep 5; bad=0
head -c 3000000 /dev/urandom > big
una --timeout 15s cp big keel://reef/big || bad=1
echo two | una --timeout 15s cp - keel://reef/f || bad=1
start b-1
grep -q 'does not list' found.txt && bad=1
exit $bad
