#!/bin/bash
# marks: timing; needs: root nft
if [ -z "$INSIDE" ]; then T=$(mktemp -d) || exit 2; trap 'rm -rf "$T"' EXIT; me=$(realpath "$0"); cd "$T"
  INSIDE=$T TMPDIR=$T timeout 170 unshare -mnpf --kill-child --mount-proc sh -c 'ip link set lo up; "$@"' - "$me" "$@" </dev/null >log 2>&1
  grep '^> ' log; read -r code words <verdict || { tail log; echo "could not tell"; exit 2; }; echo "$words"; exit "$code"; fi
say() { echo "$@" >"$INSIDE/verdict"; exit; }
source "${KEEL_REPO:?}/audit/bugs/operator.sh"
# Each server runs in a group of its own, so that the link between two servers can be cut.
start() { for n; do g=5001; [ "$n" = a-1 ] && g=5002
  setpriv --regid $g --clear-groups keel serve "$top/$n" 2>>"$n.log" & pid[$n]=$!; done; }
bob() { KEEL_HOME=$top/bob keel "$@"; }
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una --site b; enrol bob --site a; set -e
mkdir mine; echo precious >mine/table.csv
una project create survey; una share survey bob; una cp -r mine keel://survey/data
una snapshot create survey paper; una rm keel://survey/data/table.csv
bob verify -r keel://survey@paper/data --local mine
# The server at bob's site loses its links to the other servers. Users still reach them all.
[ "$1" = --control ] || nft -f - <<RULES
table inet cut { chain out { type filter hook output priority 0;
  meta skgid 5002 tcp dport 7402-7404 drop; meta skgid 5001 tcp dport 7401 drop; }; }
RULES
una snapshot rm survey paper; una rm --erase-version 1 keel://survey/data/table.csv
code=0; una cat keel://survey@paper/data/table.csv || code=$?; [ $code = 3 ]
code=0; bob verify -r keel://survey@paper/data --local mine >out 2>&1 || code=$?; sed 's/^/> /' out
again=0; bob cp -r keel://survey@paper/data back 2>out || again=$?; echo "> then cp -r exits with $again: $(cat out)"
case $code in
  0) say 1 "verify vouched for a file that had been erased before it began";;
  3|7) say 0 verify failed, as it should;;
esac
