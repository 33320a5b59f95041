#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
trap 'exec 2>/dev/null; kill -9 ${pid[*]}; wait; umount -l "$top/media/stick"; cd /; rm -rf "$top"' EXIT
mkdir media; [ $control ] && { mkdir media/stick; mount -t tmpfs tmpfs media/stick || unsure "no stick"; }    # The trigger: no stick.
una back-up-key media/stick/me.key || { [ $control ] && unsure "it failed"; echo "RIGHT: a missing folder is refused"; exit 0; }
[ $(stat -c %d media/stick/me.key) != $(stat -c %d una/user.key) ] && { echo "RIGHT: the key is on the stick"; exit 0; }
echo "BUG: with no stick, the command made the folder, and wrote the backup to the profile's own disk"; exit 1
