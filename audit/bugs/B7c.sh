#!/bin/bash
# marks: timing; needs: faketime
# A `drain` is given while every server's clock is 400 days ahead, so the rings take its order for expired, for good. Once the clocks
# are right, running it again sends the same order from the profile. Control: give "control", and the profile's orders are deleted.
# Exits 1 if the second `drain` does not complete.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1 a-2
restart() { stop {a,b,c,d}-1 a-2; start {a,b,c,d}-1 a-2; sleep 5; }
LD_PRELOAD=$(faketime -f +0s printenv LD_PRELOAD) FAKETIME=+400d FAKETIME_DONT_FAKE_MONOTONIC=1 restart
timeout 10 keel admin drain a-1 --yes > first.out 2>&1 && unsure "the first drain completed"
restart; well
[ "$1" = control ] && rm -r admin/orders
timeout 90 keel admin drain a-1 --yes > second.out 2>&1 && exit 0
tail -3 second.out; grep -q "waits for the ring to admit it" second.out || unsure "the second drain failed for another reason"
echo "BUG: running the drain again does not complete it"; exit 1
