#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034,SC2086
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
control=; [ "$1" != --control ] || control=1
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
sites="a b c d e"; found $old e-1
# The trigger: the site is drained before the first policy.
[ ! "$control" ] || must keel admin balance set --yes
must keel admin drain e --yes; must keel admin balance set --yes; cat last.txt
if grep -q "any server at e" last.txt; then echo "RIGHT: the site is excepted"; exit 0; fi
echo "BUG: the drained site's later servers are not excepted"; exit 1
