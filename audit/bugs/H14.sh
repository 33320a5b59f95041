#!/bin/bash
# marks: timing slow; needs: curl
# The administrators change while a server is being replaced, as the runbook says to do "at once" when one of their keys is stolen.
# The joiner keeps its old proof of the order, which the rings now refuse. Running `replace` again never mends that.
# Control: give "control", and nobody rotates. Exits 1 if `replace` does not end in 90 s.

. "$(dirname "$0")/operator.sh"

more_admins=", \"$(keel admin keygen stolen.key)\"" sites="a b c d"; found {a,b,c,d}-1; enrol una
una project create p >/dev/null && head -c 150000000 /dev/urandom | una cp - keel://p/big || unsure "the first save"
prepare b-2; spec {a,b,c,d}-1 b-2 > cluster.toml; keel admin add cluster.toml --yes >/dev/null
echo "sync_ms = 1000" | cat - keel-servers/b-2/server.toml > b-2/server.toml; cp keel-servers/b-2/founding.keel b-2/    # A slow disk: the copy takes a while.
start b-2; well; stop b-1
keel admin replace b-1 --yes > first.out 2>&1 & job=$!
for _ in $(seq 100); do grep -q 'ring 1: b-2' first.out && break; sleep 0.2; done; grep -q 'ring 1: b-2' first.out || unsure "the copy did not begin"; sleep 3
[ "$1" = control ] || keel admin rotate --threshold 1 --yes $(keel admin keygen) | tail -1 | cut -c1-40
grep -q 'ring 1: b-2 votes' first.out && unsure "the copy was too quick"
sleep 5; kill $job; wait $job; tail -2 first.out
stop b-2; cp keel-servers/b-2/server.toml b-2/; start b-2; for _ in $(seq 30); do curl -s $ip:8405/health >/dev/null && break; sleep 1; done; sleep 2
echo "--- run again"; timeout 90 keel admin replace b-1 --yes 2>&1 | tail -4; [ ${PIPESTATUS[0]} = 0 ] && exit 0
status | sed '/^SITE/,$d'
echo "BUG: b-2 has everything, and is never admitted"; exit 1
