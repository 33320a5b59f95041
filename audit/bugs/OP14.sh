#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"; found a-1 a-2 b-1 c-1 d-1
run() { keel admin "$@" --yes > out.txt 2>&1 || { cat out.txt; unsure "$1 failed"; }; }
run balance set --period 1s --replace-after 15s
run rotate --threshold 1 "${admins//\"/}" $(KEEL_HOME=$top/second keel admin keygen)
if [ $control ]; then run balance set; run drain a-2; else run drain a-2; run balance set; fi    # The trigger is this order.
stop a-1; sleep 40
keel admin balance show > shown.txt || unsure "no answer"; grep 'move from a-1 to a-2' shown.txt && { echo "BUG: balancing gave seats to the drained a-2"; exit 1; }
echo "RIGHT: the drained a-2 got no seat"
