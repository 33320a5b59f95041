#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# A job writes a small output and then a large manifest, in a new folder. With --control the folder is watched by then.
touch up/first; start_watch; await w/first
place() { keel --json stat "keel://demo/w/$1" | python3 -c 'import json, sys; print(json.load(sys.stdin)["metadata"]["keel.place"])'; }
for n in 1 2 3 4 5; do
  mkdir "up/$n"; $trigger || await "w/$n/"
  echo data > "up/$n/out"; printf %70000s x > "up/$n/manifest"
  await "w/$n/out"; await "w/$n/manifest"
  out=$(place "$n/out") && manifest=$(place "$n/manifest") || say 2 "cannot tell: a file has no place"
  [ "$out" -lt "$manifest" ] || say 1 "BUG: the manifest came before its output"
done
say 0 RIGHT
