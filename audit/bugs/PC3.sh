#!/bin/bash
# marks: strict; needs: root
# The synced folder is replaced by other files of the same size and date. With --control, they are one byte longer.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; must una project create reef
fill() { mkdir -p "data/$1"; for n in $(seq 20); do head -c "$2" /dev/urandom > "data/$1/$1-$n"; done; touch -d '2026-01-01 00:00' "data/$1"/*; }
fill coral 4096; must una sync data keel://reef/data
rm -r data/coral; fill kelp $((4096 + ${control:-0}))
una sync --delete data keel://reef/data > sync.log 2>&1; code=$?
una ls -r keel://reef/data > names || unsure "the listing"; left=$(grep -c 'coral-' names)
[ $code = 4 ] && [ "$left" = 20 ] && { echo "RIGHT: the sync exited with 4, and all 20 synced files are left"; exit 0; }
[ "$left" -lt 20 ] && { echo "BUG: the sync exited with $code, and $left of the 20 synced files are left, though none was moved"; exit 1; }
cat sync.log; unsure "the sync exited with $code"
