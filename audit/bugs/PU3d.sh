#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# Keel has someone else's file under the output's name when a plain sync runs. With --control it has none.
if $trigger; then echo theirs | must keel cp - keel://demo/w/out; fi
echo mine > up/out; sleep 0.1; touch up/finished
keel sync up keel://demo/w
keel stat keel://demo/w/finished || say 0 "RIGHT: the marker waits"
[ "$(keel cat keel://demo/w/out)" = mine ] || say 1 "BUG: Keel has the marker, and not its output"
say 0 RIGHT
