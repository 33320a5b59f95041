#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; control=; [ "$1" != --control ] || control=1
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
threshold=2; more_admins=", \"$(as second admin keygen)\""; both=(--key second/user.key --yes)
found a-1 b-1 c-1 d-1; must as second login keel-servers/founding.keel --site a
for u in li bo; do must keel admin invite $u "${both[@]}"; must as $u login $u.invite; done
must keel admin group lab --manager li --invitations 2 "${both[@]}"
use_up() { must as li group invite lab u1; must as li group invite lab u2; }
[ ! "$control" ] || use_up
keel admin group lab --manager bo --yes > waiting.txt 2>&1 & job=$!
for _ in $(seq 100); do grep -qs Waiting waiting.txt && break; sleep 0.2; done
[ "$control" ] || use_up
must as second admin sign "$(grep -o '/.*\.keel$' waiting.txt)" --yes; wait $job
if as li group invite lab u3; then echo "BUG: three invitations on an allowance of two"; exit 1; fi
echo "RIGHT: the allowance holds"
