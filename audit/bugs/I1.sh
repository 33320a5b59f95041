#!/bin/bash
# marks: strict
# Ada says that her invitation did not arrive, and is sent another. Later she is removed from her lab and revoked. With the first
# invitation she enrols again, under the same name, and reads and overwrites the lab's project. Una does the same with an
# administrator's invitation. Control: give "control", and each tries the invitation that she has used. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$(realpath "$0")" "$@"
cd "$(mktemp -d)" || exit 2; trap 'rm -rf "$PWD"' EXIT
as() { KEEL_HOME=$PWD/$1 keel "${@:2}"; }
spare=first; [ "$1" = control ] && spare=second
{ keel admin invite li --yes && as li login li.invite && keel admin group lab --manager li --invitations 5 --yes &&
  keel project create reef && keel share reef @lab --right write &&
  as li group invite lab ada --out ada.first && as li group invite lab ada --out ada.second && as ada login ada.second &&
  keel admin invite una --valid 100years --out una.first --yes && keel admin invite una --out una.second --yes && as una login una.second
} >/dev/null || exit 2

as li group remove lab ada@lab && keel admin revoke ada@lab --yes && keel admin revoke una --yes || exit 2
echo "saved after Ada was thrown out" | keel cp - keel://reef/secret >/dev/null || exit 2
as ada cat keel://reef/secret && exit 2

bug=0
as ada2 login ada.$spare | tail -1
as ada2 cat keel://reef/secret && echo junk | as ada2 cp - keel://reef/secret && { echo "BUG: Ada, removed and revoked, reads and writes again"; bug=1; }
as una2 login una.$spare | tail -1
as una2 project create mine >/dev/null && keel share reef una && as una2 ls keel://reef && { echo "BUG: Una, revoked, is 'una' again"; bug=1; }
exit $bug
