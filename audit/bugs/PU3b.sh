#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# Keel has someone else's file under the output's name. With --control it has none.
if $trigger; then echo theirs | must keel cp - keel://demo/w/out; fi
touch up/first; start_watch; await w/first
echo mine > up/out; touch up/finished
for _ in $(seq 100); do
  if grep -q w/finished feed; then
    keel ls keel://demo/w > names || say 2 "cannot tell: ls failed"
    while read -r name; do [ "$(keel cat "keel://demo/$name")" != mine ] || say 0 RIGHT; done < names
    say 1 "BUG: Keel has the marker, and not its output"
  fi
  sleep 0.1
done
say 0 "RIGHT: the marker waits"
