#!/bin/bash
# marks: timing
# Bob's sync is under way, and paused, when the owner lowers his right from write to add. He then resumes it.
# The control lowers the right before the sync begins.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel admin invite bob --yes; must env KEEL_HOME="$PWD/bob" keel login bob.invite
must keel share keel://demo/paper/ bob --right write
must keel cp - keel://demo/paper/a.txt <<< "the owner's"
must env KEEL_HOME="$PWD/bob" keel sync keel://demo/paper/ src
head -c 900000 /dev/zero | tr '\0' B > src/a.txt; sleep 0.1
for i in $(seq 1000 2500); do echo $i > src/new$i; done
lower() { must keel share keel://demo/paper/ bob --right add --yes; }
held() { keel project show demo --json | python3 -c 'import json,sys; j=json.load(sys.stdin); print(j.get("live_bytes", j.get("bytes")))'; }
before=$(held); [ "$before" -ge 0 ] || say 2 "cannot tell: no size"
$trigger || lower
KEEL_HOME=$PWD/bob keel sync src keel://demo/paper/ > said 2>&1 & sync=$!
if $trigger; then
  # The project's size counts what is staged. The sync runs in short slices until a.txt is.
  for _ in $(seq 400); do
    kill -STOP $sync || say 2 "cannot tell: the sync ended too soon"
    [ $(($(held) - before)) -ge 900000 ] && break
    kill -CONT $sync; sleep 0.03
  done
  lower; sleep 2
  [ "$(keel cat keel://demo/paper/a.txt)" = "the owner's" ] || { kill -9 $sync; say 2 "cannot tell: saved before the change"; }
  echo "> lowered at $(date -u +%T), and a.txt is still the owner's"
  echo x | KEEL_HOME=$PWD/bob keel cp - keel://demo/paper/a.txt; echo "> his plain cp over a.txt exits with $?"
  sleep "${PAUSE:-2}"; kill -CONT $sync
fi
wait $sync; echo "> his sync exits with $?: $(tail -1 said | cut -c1-150)"
keel log keel://demo/paper/a.txt | sed 's/^/> /'
now=$(keel cat keel://demo/paper/a.txt) || say 2 "cannot tell: no read"
[ "$now" = "the owner's" ] && say 0 "the owner's file stands"
say 1 "he replaced the owner's file when he could only add"
