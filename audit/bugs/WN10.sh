#!/bin/bash
# marks: strict
# `rebalance` runs after a drain. With --control it is told to leave the drained server out.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 a-2 b-1 c-1 d-1
seats() { status --json | jq '[.rings[].members[] | select(. == "a-2")] | length'; }
keel admin drain a-2 --yes > /dev/null && [ "$(seats)" = 0 ] || unsure "the drain"
keel admin rebalance --yes $([ "$1" != --control ] || echo --except a-2) || unsure rebalancing
count=$(seats); [ "$count" ] || unsure "no status"
[ $count = 0 ] && { echo "RIGHT: the drained server has no seat"; exit 0; }
echo "BUG: the drained server has $count seats again"; exit 1
