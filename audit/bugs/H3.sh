#!/bin/bash
# marks: timing
# A member that was fenced by a recovery that did not finish never votes again, and no command mends it.
# The recovery is interrupted after the fence, the missing servers come back, and it is run again, as the runbook says.
# Control: give "control", and the recovery is interrupted before the fence. Exits 1 if the member stays out.

. "$(dirname "$0")/operator.sh"

more_admins=", \"$(keel admin keygen second.key)\"" threshold=2 sites="a b c d"
found {a,b,c,d}-{1,2}; enrol una --key second.key
awaited() { for _ in $(seq 150); do grep -o "$top.*keel" first.out | sed -n "$1p" | grep . && return; sleep 0.3; done; }
stop b-1 c-1 d-1
keel admin recover --lost b-1,c-1,d-1 --yes > first.out 2>&1 & job=$!
fence=$(awaited 1) || unsure "no order to sign"
[ "$1" = control ] || { keel admin sign "$fence" --key second.key --yes >/dev/null; awaited 2 >/dev/null; }
kill $job; wait $job; start b-1 c-1 d-1; sleep 5
echo "--- run again";  keel admin recover --key second.key --yes; echo "exit $?"
echo "--- rebalance"; keel admin rebalance --key second.key --yes | tail -2
echo "--- restart a-1"; stop a-1; start a-1; sleep 20
status | sed '/^SITE/,$d'
status | grep -q 'is fenced' || exit 0
echo "BUG: a-1 never votes again, so these rings have no fault to spare"; exit 1
