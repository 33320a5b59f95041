#!/bin/bash
# marks: timing; needs: root
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
found a-1 b-1 c-1 d-1; enrol una; una project create p > /dev/null || unsure project
declare -A ring; for at in f k p u; do ring[$at]=$(keel admin split --at p/$at --yes 2>&1 | grep -oP 'split: ring \K\S+') || unsure splitting; done
prepare a-2 b-2 c-2 d-2; spec "${!line[@]}" > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ a-2 b-2 c-2 d-2; well
keel admin rebalance --yes > /dev/null 2>&1 || unsure rebalancing
members() { status --json | jq -r ".rings[] | select(.ring == \"$1\").members[]" | sort; }
mapfile -t first < <(members 1); apart=
for at in f k p u; do [ "$(members ${ring[$at]} | grep -cFf <(members 1))" = 0 ] && apart=yes; done
[ $apart ] || unsure "no ring of the project is on other servers"
echo cited | una cp - keel://p/a/table > /dev/null || unsure saving; sleep 2
[ $control ] || stop ${first[3]}    # The trigger: the first ring's survivor lacks the snapshot.
una snapshot create p paper-1 || unsure snapshot
[ "$(una cat keel://p@paper-1/a/table)" = cited ] || unsure reading
[ $control ] && { sleep 3; stop ${first[3]}; }
stop "${first[@]:0:3}"; start ${first[3]}; sleep 3
keel admin recover --lost ${first[0]},${first[1]},${first[2]} --yes > recover.txt 2>&1 || unsure "the recovery failed"
una accept-loss; echo later | una cp --yes - keel://p/a/table > /dev/null || unsure saving
una snapshot ls p
una snapshot rm p paper-1 --yes || unsure removing    # use/snapshots: "Remove the snapshot, and take another."
una snapshot create p paper-1; echo "create: $?"
una snapshot ls p
got=$(una cat keel://p@paper-1/a/table) && [ "$got" != cited ] && { echo "BUG: the address gave 'cited', and now gives '$got'"; exit 1; }
echo RIGHT
