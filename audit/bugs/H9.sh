#!/bin/bash
# marks: timing
# A revocation reaches only the rings that the command itself reaches. Here a ring is down for some seconds. When it is back,
# `admin users` says "revoked", `keel status` says "all is well", and the revoked user reads, writes and shares there for ever.
# A `revoke` that is killed after its first step does the same with no error at all. Control: give "control", and no ring is down.
# Exits 1 if the revoked user can still save a minute later.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-{1,2}; enrol una
una project create p >/dev/null && echo one | una cp - keel://p/f || unsure "the first save"
[ "$1" = control ] || stop b-2 c-2
keel admin revoke una --yes > out 2>&1 & job=$!
for _ in $(seq 50); do keel admin users | grep -q revoked && break; sleep 0.2; done
sleep 1; kill $job 2>/dev/null; wait $job
[ "$1" = control ] || { stop a-2 d-2; start {a,b,c,d}-2; }
sleep 60; keel admin users | cut -c60-; status | head -1
una cat keel://p/f; echo two | una cp - keel://p/f || exit 0
echo "BUG: a revoked user saves, and nothing tells the administrators"; exit 1
