#!/bin/bash
# marks: timing slow; needs: faketime
# The servers' clocks are a year ahead for five seconds, and are then put right. No ring ever saves again, and
# `keel admin recover` cannot help. Needs libfaketime. About 3 minutes. With CONTROL=1 the clocks stay right.
FAKE=$(find /usr/lib -name libfaketimeMT.so.1 | head -1); [ -n "$FAKE" ] || { echo "install faketime"; exit 2; }
. "$(dirname "$0")/servers.sh"

SERVERS="a-1 b-1 c-1 d-1"; found; start $SERVERS; login a
keel project create p >/dev/null && echo first | keel cp - keel://p/file || exit 2
stop $SERVERS
jump=+365d; [ -n "$CONTROL" ] && jump=+0d
LD_PRELOAD=$FAKE FAKETIME=$jump FAKETIME_DONT_FAKE_MONOTONIC=1 start a-1 b-1 c-1; start d-1
sleep 5; stop $SERVERS; start $SERVERS; sleep 10
echo "== All clocks are right again."
echo second | keel cp --timeout 20s - keel://p/file && exit 0
keel cat keel://p/file; keel status | head -8
echo "== Recovering."; timeout 60 env KEEL_HOME="$T/admin" keel admin recover --yes 2>&1 | tail -8
echo second | keel cp --timeout 20s - keel://p/file && exit 0
keel cat keel://p/file; keel cat --max-stale 1h keel://p/file; keel status | head -8
echo "BUG: nothing can be saved, until the clocks reach the time of the last header"; exit 1
