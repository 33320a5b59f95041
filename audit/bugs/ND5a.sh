#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# A job makes its output read-only after its marker, and a split parts their names. With --control it leaves the mode.
must keel admin split --at demo/w/m --yes
echo rows > up/out; sleep 1; touch up/finished; sleep 1
if $trigger; then chmod a-w up/out; fi
must keel sync up keel://demo/w
place() { keel --json stat "keel://demo/w/$1" | python3 -c 'import json, sys; print(json.load(sys.stdin)["metadata"]["keel.place"])'; }
out=$(place out) && marker=$(place finished) || say 2 "cannot tell: a file has no place"
[ "$out" -lt "$marker" ] || say 1 "BUG: Keel committed the marker before its output"
say 0 RIGHT
