#!/bin/bash
# marks: strict
# An owner of a private project adds a second key of her own, and is then removed. With --control she adds none.
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol eve; enrol spare
key() { as $1 whoami --json | jq -r .key; }
add() { as $2 $(as $1 share p $(key $2) --right own 2>&1 | grep -o 'project accept p [^ `]*') > /dev/null || unsure sharing; }
una project create p --private --recovery-key rk > /dev/null || unsure project
add una eve; [ "$1" = --control ] || add eve spare
una unshare p $(key eve); code=$?
[ $code = 2 ] && { echo "RIGHT: unshare asks first"; exit 0; }
[ $code = 0 ] && echo secret | una cp - keel://p/later || unsure "the removal or the save"
as spare cat keel://p/later; code=$?
[ $code = 6 ] && { echo "RIGHT: her other key reads nothing"; exit 0; }
[ $code = 0 ] || unsure "cat exits with $code"
echo "BUG: the key that she added reads what was saved after her removal"; exit 1
