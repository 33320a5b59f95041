#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034,SC2086
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
control=; [ "$1" != --control ] || control=1
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
found $old a-s b-s c-s; enrol una; must una project create p
echo THE-ERASED-SECRET > f; must una cp f keel://p/secret; echo harmless > f; must una cp f keel://p/other; sleep 3
erase() { must una rm keel://p/secret; must una rm --erase-version 1 keel://p/secret; }
[ ! "$control" ] || erase
sleep 3; back_up
[ "$control" ] || erase    # The trigger: the erasure comes after the backup.
sleep 6; restore; must keel admin recover --yes; una accept-loss > /dev/null 2>&1; sleep 8
una cat --version 1 keel://p/secret; [ $? = 3 ] || unsure "it is not erased"
if grep -rs THE-ERASED-SECRET [a-d]-1/data/set-aside; then echo "BUG: an erased file is back as a plain file, for good"; exit 1; fi
echo "RIGHT: the erased version was not copied out"
