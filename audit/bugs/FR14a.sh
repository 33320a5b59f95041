#!/bin/bash
# marks: timing; needs: root
# A key is stolen at the limit of rotations. With --control there have been none.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
me=$(keel admin keygen) thief=$(as thief admin keygen) many=() keys=(--yes --key thief/user.key)
for i in $(seq 18); do many+=("$(as k$i admin keygen)"); keys+=(--key "k$i/user.key"); done
more_admins=", \"$thief\""; found $old
fill() { for _ in $(seq 40); do keel admin rotate "${keys[@]}" "$me" "$thief" "$@" > /dev/null; [ $? != 2 ] || break; done; }
# Many signers only make it quicker.
if [ -z "$control" ]; then fill --threshold 20 "${many[@]}"; fill --threshold 2; fi
keel admin rotate --threshold 1 "$me" "${keys[@]}" > /dev/null
keel admin revoke "$thief" "${keys[@]}" || unsure revoking
keel admin invite ada --yes "${keys[@]:3}" > without.txt 2>&1 & sleep 15
[ ! -f ada.invite ] || ! grep -q 'ada.invite' without.txt || { echo "Orders need no revoked key."; exit 0; }
keel admin invite eve "${keys[@]}" || unsure "no order is obeyed"
echo "BUG: the revoked key's signature decides whether an order is obeyed"; exit 1
