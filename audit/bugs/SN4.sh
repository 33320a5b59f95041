#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
keel project create survey
echo first | keel cp - keel://survey/table.csv
keel snapshot create keel://survey paper-1
[ "$(keel cat keel://survey@paper-1/table.csv)" = first ]
keel snapshot rm keel://survey paper-1
if [ "$1" != --control ]; then
  keel rm -r keel://survey; keel project rm --erase-history survey; keel project create survey
fi
echo second | keel cp - keel://survey/table.csv
code=0; keel snapshot create keel://survey paper-1 || code=$?; [ $code != 5 ]
[ "$(keel cat keel://survey@paper-1/table.csv || true)" = second ] || say 0 the address means nothing
say 1 "keel://survey@paper-1/table.csv gave 'first', and now gives 'second'"
