#!/bin/bash
# marks: timing
# A recovery is interrupted while it waits for the second administrator, whose signed file then arrives. The missing servers come
# back, as the runbook hopes, and users go on saving. Later one server dies. That recovery says "nothing saved is lost", and uses
# the old order, which throws away all that was saved since. Control: give "control", and the old order's file is deleted.
# Exits 1 if a saved version is lost.

. "$(dirname "$0")/operator.sh"

more_admins=", \"$(keel admin keygen second.key)\"" threshold=2 sites="a b c d"
found {a,b,c,d}-{1,2}; enrol una --key second.key; enrol vera --key second.key
ring_of() { status --json | python3 -c 'import json,sys; print(*[m for r in json.load(sys.stdin)["rings"] if r["claimed"]["bytes"] for m in r["members"]])'; }
una project create p >/dev/null && una share p vera --right owner >/dev/null && echo one | una cp - keel://p/f || unsure "the first save"
sleep 2; read -r kept x y z <<< "$(ring_of)"; [ -n "$z" ] || unsure "which ring has the project"
awaited() { for _ in $(seq 150); do grep -o "$top.*keel" first.out | sed -n "$1p" | grep . && return; sleep 0.3; done; }
second_signs() { keel admin sign "$1" --key second.key --yes >/dev/null || unsure "signing"; }

echo "--- $x, $y and $z are down, and a recovery begins"; stop $x $y $z
keel admin recover --lost $x,$y,$z --yes > first.out 2>&1 & job=$!
second_signs "$(awaited 1)"; order=$(awaited 2); grep -m1 'at risk' first.out
echo "--- it is interrupted, the second signature arrives, and the three come back"
kill $job; wait $job; second_signs "$order"; [ "$1" = control ] && rm "$order"
start $x $y $z; sleep 5
for text in two three; do echo $text | una cp - keel://p/f || unsure "the ring did not resume"; done
echo thesis | una cp - keel://p/thesis || unsure "a save"
echo "--- run again, as the runbook says"; keel admin recover --key second.key --yes 2>&1 | head -1

echo "--- $z dies, and is recovered"; stop $z
timeout 120 keel admin recover --lost $z --key second.key --yes > second.out 2>&1; echo "recover exited with $?"
grep -E '^  (found|at risk)|saves again' second.out | sort -u | head -12
vera() { KEEL_HOME=$top/vera keel "$@"; }
echo "--- vera reads"; vera cat keel://p/f || unsure "the ring does not serve"
[ "$(vera cat keel://p/thesis)" = thesis ] && exit 0
echo other | vera cp - keel://p/f; una cat keel://p/f
echo "BUG: three saved versions are lost, and version 2 of f now has other bytes"; exit 1
