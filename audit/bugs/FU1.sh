#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034,SC2086
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
control=; [ "$1" != --control ] || control=1
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
more_admins=", \"$(as bo admin keygen)\""; found $old; must as bo login keel-servers/founding.keel --site a
enrol li; must keel admin group lab --manager li --invitations 50 --yes; sleep 3; back_up
[ "$control" ] || must as bo admin group lab --invitations 10 --yes    # The trigger: an earlier lost order, from another profile.
must keel admin group lab --invitations 0 --yes
restore; must as bo admin recover --yes; tail -4 last.txt
for who in admin bo li; do as $who accept-loss > /dev/null 2>&1; done
must keel admin recover --yes; cat last.txt; as li group ls
as li group invite lab pia > said.txt 2>&1 && { echo "BUG: the last order left no invitations, and li has invited someone"; exit 1; }
grep "no invitations left" said.txt || unsure "$(cat said.txt)"
echo "RIGHT: the last order stands"
