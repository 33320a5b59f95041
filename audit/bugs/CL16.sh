#!/bin/bash
# marks: strict; needs: root
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $lost d-1; enrol una; una project create p > /dev/null || unsure project
declare -A ring; for at in f k p u; do ring[$at]=$(keel admin split --at p/$at --yes 2>&1 | grep -oP 'split: ring \K\S+') || unsure splitting; done
spares a-2 b-2 c-2 d-2; keel admin rebalance --yes > /dev/null 2>&1 || unsure rebalancing
members() { status --json | jq -r ".rings[] | select(.ring == \"$1\").members[]" | sort; }
mapfile -t first < <(members 1); d=
for at in f k p u; do [ "$(members ${ring[$at]} | grep -cFf <(members 1))" = 0 ] && d=$at; done
[ $d ] || unsure "no ring of the project is on other servers"
echo a | una cp - keel://p/$d/a > /dev/null || unsure saving
KEEL_HOME=$top/una keel web --listen $ip:9100 > web.txt 2>&1 & sleep 2
pages=$(curl -s --noproxy '*' -c jar -w '%{redirect_url}' $(grep -o 'http://[^ ]*token=[0-9a-f]*' web.txt)) || unsure "signing in"
code() { curl -s --noproxy '*' -b jar -o /dev/null -w '%{http_code}' "$pages/p$1"; }
[ $control ] || stop "${first[@]:0:2}"    # The trigger: another ring has no quorum.
[ $(code "/content?path=$d/a") = 200 ] || unsure "the file cannot be downloaded"
got="$(code "?path=$d/") $(code "/file?path=$d/a")"
[ "$got" = "200 200" ] || { echo "BUG: the pages of a healthy ring's folder and file give $got"; exit 1; }
echo RIGHT
