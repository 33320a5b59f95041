#!/bin/bash
# marks: timing; needs: root
# While the catalog is down, a new server is added at a mistyped address, which is then corrected. With --control it is right at once.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; stop c-1 d-1; prepare c-2
add() { spec "${!line[@]}" > cluster.toml; keel admin add cluster.toml --yes > /dev/null; }
right=${line[c-2]}; [ -n "$control" ] || line[c-2]=${right/:740/:750}
add || unsure adding
line[c-2]=$right
add || { echo "BUG: the address cannot be corrected"; exit 1; }
echo "The address is right."
