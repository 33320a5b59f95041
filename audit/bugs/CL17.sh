#!/bin/bash
# marks: timing; needs: root
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $lost d-1; enrol una; enrol bo; una project create p > /dev/null && una project set p --keep-versions 0 --yes > /dev/null && una share p bo --right own > /dev/null || unsure project
declare -A ring; for at in f k p u; do ring[$at]=$(keel admin split --at p/$at --yes 2>&1 | grep -oP 'split: ring \K\S+') || unsure splitting; done
spares a-2 b-2 c-2 d-2; keel admin rebalance --yes > /dev/null 2>&1 || unsure rebalancing
members() { status --json | jq -r ".rings[] | select(.ring == \"$1\").members[]" | sort; }
mapfile -t first < <(members 1); d=
for at in f k p u; do [ "$(members ${ring[$at]} | grep -cFf <(members 1))" = 0 ] && d=$at; done
[ $d ] || unsure "no ring of the project is on other servers"
echo cited | una cp - keel://p/$d/table > /dev/null || unsure saving    # No member of this file's ring ever fails.
[ $control ] || stop ${first[3]}    # The trigger: the first ring's survivor lacks the snapshot.
una snapshot create keel://p paper-1 || unsure snapshot
echo later | una cp --yes - keel://p/$d/table > /dev/null || unsure saving    # Now only the snapshot keeps version 1.
[ $control ] && { sleep 3; stop ${first[3]}; }
stop "${first[@]:0:3}"; start ${first[3]}; sleep 3
keel admin recover --lost ${first[0]},${first[1]},${first[2]} --yes > recover.txt 2>&1 || unsure "the recovery failed"
as bo snapshot ls keel://p
before=$(as bo cat keel://p@paper-1/$d/table); echo "version 1: $(as bo cat --version 1 keel://p/$d/table)"
as bo snapshot create keel://p paper-1; sleep 10
after=$(as bo cat keel://p@paper-1/$d/table); echo "version 1: $(as bo cat --version 1 keel://p/$d/table)"
[ "$before $after" = "cited cited" ] || { echo "BUG: the healthy ring's part of the snapshot gave '$before', and then '$after'"; exit 1; }
echo RIGHT
