#!/bin/bash
# marks: timing
# An order to move a seat can be used again and again for 30 to 60 days, whenever the ring has the same members as before.
# The administrators move seats from b-1 to b-2, and back because b-2 is not to be trusted. A stranger with no administrator's key,
# and only the signed orders (which are in the rings' blocks, so every server has them), seats b-2 again, and then swaps the two
# at will. The `keel` command only serves to send them. Control: give "control", and the stranger has no orders.
# Exits 1 if seats move with no new signature.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1
prepare b-2; spec {a,b,c,d}-1 b-2 > cluster.toml; keel admin add cluster.toml --yes >/dev/null; install_ b-2; well
ring() { status --json | python3 -c 'import json,sys; r=json.load(sys.stdin)["rings"][1]; print("ring 1: epoch", r["epoch"], *r["members"])'; }
for leaver in b-1 b-2; do keel admin replace $leaver --yes >/dev/null 2>&1 || unsure "moving $leaver"; sleep 3; done; ring
stranger() { KEEL_HOME=$top/stranger timeout 20 keel "$@"; }
stranger login a-1/founding.keel --site a >/dev/null; [ "$1" = control ] || cp -r admin/orders stranger/
echo "--- the stranger"; stranger admin replace b-1 --yes >/dev/null 2>&1; ring | tee now; grep -q b-2 now || exit 0
began=$SECONDS; for _ in $(seq 5); do for leaver in b-2 b-1; do stranger admin replace $leaver --yes >/dev/null 2>&1; done; done
echo "$((SECONDS - began)) s later: $(ring)"
echo "BUG: b-2 has its seats back, and the stranger adds epochs at will"; exit 1
