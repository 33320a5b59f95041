#!/bin/bash
# marks: timing
# `recover --lost` is given the wrong names: servers that are running, and that have just answered its own survey. It calls them
# "missing", and neither fences them nor asks for their headers. They go on saving while the administrators sign, and those saves
# are thrown away. Control: give "control", and the three are really down. Exits 1 if a saved version is lost.

. "$(dirname "$0")/operator.sh"

more_admins=", \"$(keel admin keygen second.key)\"" threshold=2 sites="a b c d"
found {a,b,c,d}-{1,2}; enrol una --key second.key; enrol vera --key second.key; vera() { KEEL_HOME=$top/vera keel "$@"; }
ring_of() { status --json | python3 -c 'import json,sys; print(*[m for r in json.load(sys.stdin)["rings"] if r["claimed"]["bytes"] for m in r["members"]])'; }
awaited() { for _ in $(seq 150); do grep -o "$top.*keel" out | sed -n "$1p" | grep . && return; sleep 0.3; done; }
second_signs() { keel admin sign "$1" --key second.key --yes >/dev/null || unsure "signing"; }
una project create p >/dev/null && una share p vera --right owner >/dev/null && echo one | una cp - keel://p/f || unsure "the first save"
sleep 2; read -r kept x y z <<< "$(ring_of)"; [ -n "$z" ] || unsure "which ring has the project"
[ "$1" = control ] && stop $x $y $z
timeout 120 keel admin recover --lost $x,$y,$z --yes > out 2>&1 & job=$!
second_signs "$(awaited 1)"; order=$(awaited 2); head -7 out
echo "--- after the fence"; echo una | una --timeout 8 cp - keel://p/f 2>/dev/null; saved=$?
second_signs "$order"; wait $job; echo "recover exited with $?"
now=$(vera cat keel://p/f) || unsure "the ring does not serve"; echo "vera reads: $now"
[ $saved != 0 ] || [ "$now" = una ] && exit 0
echo vera | vera cp - keel://p/f
echo "BUG: una's version 2 is lost, and vera holds a certificate for another version 2"; exit 1
