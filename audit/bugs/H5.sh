#!/bin/bash
# marks: timing slow
# `keel admin remove` checks for seats before it asks, and publishes afterwards. A server that gets seats meanwhile is removed with
# them. It then has no name, so nothing can replace it, and `keel status` says "all is well".
# Control: give "control", and the answer comes at once. Exits 1 if a ring is left with a member that no command can replace.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1
prepare b-2; spec {a,b,c,d}-1 b-2 > cluster.toml; keel admin add cluster.toml --yes >/dev/null; install_ b-2; well
mkfifo answer; keel admin remove b-2 < answer > remove.out 2>&1 & job=$!; exec 3> answer
until grep -q 'y/N' remove.out || ! kill -0 $job; do sleep 0.2; done
[ "$1" = control ] && { echo y >&3; wait $job; }
echo "--- meanwhile, another administrator (or the policy for balancing)"; keel admin rebalance --yes 2>&1 | tail -1
[ "$1" = control ] || { echo y >&3; wait $job; }; cat remove.out; stop b-2; sleep 12
echo "--- status"; status > status.out; code=$?; sed '/^SITE/,$d' status.out; echo "exit $code"
status --json | grep -q '"server 4"' || exit 0
for name in b-2 4 "server 4"; do keel admin replace "$name" --yes; done
keel admin replace b --yes 2>&1 | tail -1; keel admin rebalance --yes | head -1; keel admin recover --yes | head -1
echo "--- one more server dies"; stop c-1; prepare c-2
timeout 100 keel admin recover --lost c-1 --yes 2>&1 | grep -v '^  ' | tail -7
echo "BUG: rings have a member that was removed, and cannot be named"; exit 1
