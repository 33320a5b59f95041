#!/bin/bash
# marks: timing; needs: root
# A recovery drops an unshare, and its author has not yet accepted the loss. With --control the survivor has the unshare.
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol bo; enrol eve; spares a-2 b-2 c-2
key() { as $1 whoami --json | jq -r .key; }
add() { as $1 $(una share p $(key $1) --right write 2>&1 | grep -o 'project accept p [^ `]*') > /dev/null || unsure sharing; }
una project create p --private --no-recovery-key > /dev/null || unsure project
add bo; add eve; sleep 2
[ $control ] || stop d-1
una unshare p $(key eve) > /dev/null || unsure unshare
[ $control ] && { sleep 3; stop d-1; }
recover
echo secret | as bo cp - keel://p/later || { echo "RIGHT: the save is refused"; exit 0; }
[ "$(as eve cat keel://p/later)" = secret ] || { echo "RIGHT: the removed member reads nothing"; exit 0; }
echo "BUG: the removed member reads what was saved after her removal"; exit 1
