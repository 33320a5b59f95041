#!/bin/bash
# marks: timing; needs: root
# Two surges of 3,000 saves, 45 s apart, under a limit of 100 a second. With --control the same saves are spread over that time.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d"; found a-1 a-2 b-1 c-1 d-1; enrol una; must una project create reef; must una project set reef --split-by-name yes
rings() { keel --json status | python3 -c 'import json, sys; print(len(json.load(sys.stdin)["rings"]))'; }
for part in $(seq 40); do mkdir -p files/$part; (cd files/$part && seq 75 | xargs touch); done
must keel admin balance set --busier-than 100 --period 2s --yes; sleep 6; before=$(rings) || unsure status
for round in 1 2; do
  SECONDS=0
  if [ "$control" ]; then for part in $(seq 40); do must una cp -r files/$part keel://reef/$round/$part; sleep 1.1; done
  else must una cp -r files keel://reef/$round; [ $SECONDS -le 6 ] || unsure "the machine is too slow for a surge"; sleep $((45 - SECONDS)); fi
done
after=$(rings) || unsure status; keel admin balance show | tail -n +2
[ "$after" -gt "$before" ] && { echo "BUG: two surges, with a mean of 68 saves a second, made $((after - before)) new rings"; exit 1; }
echo "RIGHT: no ring was split"
