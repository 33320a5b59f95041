#!/bin/bash
# marks: strict; needs: root
if [ -z "$INSIDE" ]; then T=$(mktemp -d) || exit 2; trap 'rm -rf "$T"' EXIT; me=$(realpath "$0"); cd "$T"
  INSIDE=$T TMPDIR=$T timeout 170 unshare -mnpf --kill-child --mount-proc sh -c 'ip link set lo up; "$@"' - "$me" "$@" </dev/null >log 2>&1
  grep '^> ' log; read -r code words <verdict || { tail log; echo "could not tell"; exit 2; }; echo "$words"; exit "$code"; fi
say() { echo "$@" >"$INSIDE/verdict"; exit; }
source "${KEEL_REPO:?}/audit/bugs/operator.sh"
bob() { KEEL_HOME=$top/bob keel "$@"; }
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; enrol bob; set -e
una project create survey; una share survey bob; echo 42 | una cp - keel://survey/answer; una snapshot create survey paper
[ "$1" != --control ] || bob project show survey
sleep 2; stop b-1 c-1 d-1 || true; sleep 3
[ "$(una cat keel://survey@paper/answer)" = 42 ]
code=0; got=$(bob cat keel://survey@paper/answer 2>err) || code=$?
[ "$got" = 42 ] && say 0 both users read the snapshot with no quorum
echo "> $(head -n 1 err)"; [ $code = 5 ]
[ "$(bob cat --max-stale 1h keel://survey@paper/answer)" = 42 ]
say 1 "a reader who had not used the project got exit code 5, though his site has the snapshot"
