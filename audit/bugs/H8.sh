#!/bin/bash
# marks: timing
# A server whose key was stolen is removed "for good". Its line is still in one administrator's cluster.toml, and the next
# `keel admin add` lists the stolen key again, and `rebalance` gives it seats. For a founding server the same is refused.
# Control: give "control", and a founding server is removed. Exits 1 if the removed key is back in the cluster.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1
prepare b-2; spec {a,b,c,d}-1 b-2 > cluster.toml; keel admin add cluster.toml --yes >/dev/null; install_ b-2; well
stolen=b-2; [ "$1" = control ] && stolen=b-1
keel admin replace $stolen --yes 2>&1 | tail -1; keel admin remove $stolen --yes || unsure "the removal"; stop $stolen
echo "--- later, another server is added"; prepare c-2; spec {a,b,c,d}-1 b-2 c-2 > cluster.toml
keel admin add cluster.toml --yes --out new 2>&1 | cut -c1-120
status --json | grep -q "\"name\":\"$stolen\"" || exit 0
echo "--- the thief starts it, with any server's founding.keel"; cp a-1/founding.keel $stolen/; rm -r $stolen/data; start $stolen; sleep 3
keel admin rebalance --yes 2>&1 | tail -2
echo "BUG: the removed key is a server again"; exit 1
