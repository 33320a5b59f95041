#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol li; keel admin group ocean-lab --manager li --invitations 5 --yes > /dev/null || unsure group
name=$([ $control ] && echo ocean-lab || echo oceanlab)    # The trigger: the name is mistyped.
keel admin group $name --dismiss li --yes || { echo "RIGHT: it is refused"; exit 0; }
as li group invite ocean-lab friend || { echo "RIGHT: she has no powers"; exit 0; }
echo "BUG: the dismissal said Done, and she is still a manager"; exit 1
