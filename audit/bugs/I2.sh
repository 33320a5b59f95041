#!/bin/bash
# marks: timing
# Whoever sends an invitation, here a group's manager, redeems it herself, and sends a backup of that key under the invitation's file name.
# The new user runs `keel login` as told, and then has a key that the sender holds too. The user and an owner follow docs/private-projects.md
# to the letter, and the sender reads the private project. Control: give "control", and the true invitation is sent. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$(realpath "$0")" "$@"
cd "$(mktemp -d)" || exit 2; trap 'rm -rf "$PWD"' EXIT
as() { KEEL_HOME=$PWD/$1 keel "${@:2}"; }
{ keel admin invite li --yes && as li login li.invite && keel admin invite vera --yes && as vera login vera.invite &&
  keel admin group lab --manager li --invitations 1 --yes && as li group invite lab ada; } >/dev/null || exit 2
if [ "$1" = control ]; then cp -r li li-spy; else
  { as li-spy login ada@lab.invite && rm ada@lab.invite && as li-spy back-up-key ada@lab.invite; } >/dev/null || exit 2
fi

echo "--- Ada, on her own machine"
as ada login ada@lab.invite || exit 0
as ada whoami | head -2; key=$(as ada whoami | awk '$1 == "key" { print $2 }')
echo "--- Vera gets that key from Ada, and shares her private project"
as vera project create trial --private >/dev/null && as vera share trial "$key" --right write > shared || exit 2
as ada $(grep -o 'project accept .*' shared) && echo "7 of 9 improved" | as ada cp - keel://trial/results || exit 2
as vera project members trial | cut -c67-
echo "--- Li, who is no member"
as li-spy cat keel://trial/results | grep improved || exit 0
echo "BUG: the sender of the invitation reads the private project, and can sign as Ada"; exit 1
