#!/bin/bash
# marks: timing; needs: root nft
# Bob copies a file to Una's folder, while his site's server lags. With --control it does not.
# shellcheck disable=SC2034,SC2154,SC2317,SC2329
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
start() { for n; do g=5001; [ "$n" = a-1 ] && g=5002
  setpriv --regid "$g" --clear-groups keel serve "$top/$n" 2>> "$n.log" & pid["$n"]=$!; done; }
bob() { KEEL_HOME=$top/bob keel "$@"; }
umask 022; sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una --site b; enrol bob --site a
{ una project create lab && una share lab bob --right write && bob ls keel://lab; } > /dev/null || unsure "the set-up"
sleep 3; bob ls --max-stale 1h keel://lab
# The server at Bob's site loses its links to the other servers. Users still reach them all.
[ -n "$control" ] || nft -f - <<RULES || exit 2
table inet cut { chain out { type filter hook output priority 0;
  meta skgid 5002 tcp dport 7402-7404 drop; meta skgid 5001 tcp dport 7401 drop; }; }
RULES
echo a > a.txt; una cp a.txt keel://lab/sub/first || unsure "the first save"
bob cp a.txt keel://lab/sub
una ls -r keel://lab > names || unsure "the listing"; cat names
grep -q 'sub$' names || { echo "RIGHT: no file has the folder's name"; exit 0; }
echo "BUG: cp saved the file as sub, and not as sub/a.txt"; exit 1
