#!/bin/bash
# marks: strict slow
# A recovery drops a `share` from a split project's first ring, and not from its others. With --control it drops nothing.
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol eve; una project create p > /dev/null || unsure project
declare -A ring; for at in f k p u; do ring[$at]=$(keel admin split --at p/$at --yes 2>&1 | grep -oP 'split: ring \K\S+') || unsure splitting; done
spares a-2 b-2 c-2 d-2; keel admin rebalance --yes > /dev/null 2>&1 || unsure rebalancing
members() { status --json | jq -r ".rings[] | select(.ring == \"$1\").members[]" | sort; }
mapfile -t first < <(members 1); file=
for at in f k p u; do [ "$(members ${ring[$at]} | grep -cFf <(members 1))" = 0 ] && file=keel://p/$at/result; done
[ $file ] || unsure "no ring of the project is on other servers"
for name in keel://p/a $file; do echo secret | una cp - $name || unsure saving; done; sleep 2
[ "$1" = --control ] || stop ${first[3]}
una share p eve --right read > /dev/null || unsure sharing
[ "$1" != --control ] || { sleep 3; stop ${first[3]}; }
stop "${first[@]:0:3}"; start ${first[3]}; sleep 3
keel admin recover --lost ${first[0]},${first[1]},${first[2]} --yes > recover.txt 2>&1 || unsure "the recovery failed"
for _ in $(seq 30); do
  as eve cat keel://p/a 2> /dev/null; codes=$?; as eve cat $file > /dev/null; codes+=$?
  [[ $codes = 00 || $codes = 66 ]] && { echo "RIGHT: the rings agree on her right"; exit 0; }; sleep 2
done
[ $codes = 60 ] || unsure "her reads exit with $codes"
echo "BUG: a minute after the recovery she is no member, and still reads the files of another ring"; exit 1
