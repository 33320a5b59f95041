#!/bin/bash
# marks: timing; needs: root $KEEL_EARLIER
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
# KEEL_BEFORE, or else KEEL_EARLIER, is the folder with an earlier build's keel.
old=${KEEL_BEFORE:-$KEEL_EARLIER}; [ -x "$old/keel" ] || unsure "set KEEL_BEFORE"
new=$(command -v keel); PATH=$old:$PATH; status() { keel status; }
found a-1 b-1 c-1 d-1; enrol una; una project create p > /dev/null || unsure project
bad=0
for i in $(seq 6); do
  echo $i | una cp - keel://p/f$i > /dev/null || unsure saving
  [ $control ] && sleep 5    # The trigger: the export comes straight after the save, as in the manual.
  una certificate export keel://p/f$i $i.cert > /dev/null || unsure exporting
  cluster=$(una certificate check $i.cert --json | jq -r .cluster)
  said=$(KEEL_HOME=$top/nobody "$new" certificate check $i.cert --cluster $cluster --json) || unsure checking
  url=$(jq -r .url <<< "$said"); echo "$url"; [ "$url" = keel://p/f$i ] || bad=$((bad + 1))
  sleep 0.$((RANDOM % 10))
done
[ $bad = 0 ] || { echo "BUG: $bad of 6 honest certificates no longer prove the address that they proved"; exit 1; }
echo RIGHT
