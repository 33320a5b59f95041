#!/bin/bash
# marks: timing slow; needs: curl
# Two administrators answer the same outage, each from her own profile, and both orders get signed. One names the two dead servers, and
# the other their sites. The first recovery ends well. The second order is then sent all the same, and its new members follow it.
# Control: give "control", and the second command is stopped before its order is signed. Exits 1 if servers are left on another chain.

. "$(dirname "$0")/operator.sh"

more_admins=", \"$(KEEL_HOME=$top/second keel admin keygen)\"" threshold=2 sites="a b c d e f"
found {a,b,c,d}-{1,2} e-1 f-1; KEEL_HOME=$top/second keel login keel-servers/founding.keel --site d >/dev/null
awaited() { for _ in $(seq 150); do grep -o "$top.*keel" $1 | sed -n "$2p" | grep . && return; sleep 0.3; done; }
both_sign() { keel admin sign "$1" --key second/user.key --yes >/dev/null || unsure "signing"; }
stop b-1 c-1
timeout 100 keel admin recover --lost b-1,c-1 --yes > one.out 2>&1 & one=$!
KEEL_HOME=$top/second keel admin recover --lost b,c --ring 1 --yes > two.out 2>&1 & two=$!
both_sign "$(awaited one.out 1)"; both_sign "$(awaited two.out 1)"; first=$(awaited one.out 2); second=$(awaited two.out 2)
both_sign "$first"; wait $one || unsure "the first recovery"; grep -m1 'saves again' one.out
[ "$1" = control ] || both_sign "$second"; sleep 20; kill $two; wait $two
echo "--- e-1 and f-1 are restarted"; stop e-1 f-1; start e-1 f-1; sleep 25
status > status.out; sed '/^RING/,$d' status.out; echo "e-1's /health: $(curl -s $ip:8409/health | head -1)"
echo "--- later, a seat has to go to one of them"; timeout 60 keel admin replace b --key second/user.key --yes 2>&1 | tail -2; [ ${PIPESTATUS[0]} = 124 ] || exit 0
echo "BUG: e-1 and f-1 are on a chain of epochs that leads nowhere, for good"; exit 1
