#!/bin/bash
# marks: strict; needs: root
# With --control nobody else is called ada.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
[ "$1" = --control ] || enrol ada
guest() { KEEL_HOME=$top/guest keel "$@"; }
must() { "$@" >>log 2>&1 || { tail -3 log; unsure "$*"; }; }
must keel admin group lab --manager una --invitations 5 --yes
must una project create study; must una share study @lab --right write
must una group invite lab ada; must guest login ada@lab.invite
una group remove lab ada; removed=$?
echo x | guest cp - keel://study/x; saved=$?
[ $removed = 5 ] || [ $saved = 5 ] && unsure "a command timed out"
echo "group remove exited with $removed, and the invited ada's next save with $saved"
[ $removed != 0 ] || [ $saved != 0 ]
