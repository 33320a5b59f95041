#!/bin/bash
# marks: timing slow; needs: root
# Rings keep a rotate that the catalog loses and then repeats, as in OP53a. One has split. With --control none has.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
second="a-2 b-2 c-2 d-2" kept=2,4,6,8
found $old $second
keel admin balance pause --yes > /dev/null || unsure pausing    # So that p1 is in ring 2.
enrol una
{ una project create p1 && echo a | una cp - keel://p1/a; } > /dev/null || unsure saving
if [ -z "$control" ]; then
  child=$(keel admin split --at p1/m --yes | grep -o 'ring 2-[0-9a-f]*') || unsure splitting
  kept=$kept,${child#ring }
fi
me=$(keel admin keygen) bo=$(as bo admin keygen)
cp -a admin admin.backup; cp -a bo bo.backup; sleep 2; back_up
keel admin rotate --threshold 2 $me $bo --key bo/user.key --yes > /dev/null || unsure rotating
status > /dev/null    # The profile reads the new announcements.
stop $second; restore
as admin.backup admin recover --ring 0,1,3,5,7 --pass-over $kept --yes > recover.txt 2>&1 || { tail -3 recover.txt; unsure recovering; }
as admin.backup admin rotate --threshold 2 $me $bo --key bo.backup/user.key --pass-over $kept --yes > rotate.txt 2>&1
grep -q 'when they are back' rotate.txt || { tail -3 rotate.txt; unsure "repeating the rotate"; }
start $second; sleep 8
for try in 1 2 3 4; do
  if keel admin recover --key bo/user.key --yes > recover.txt 2>&1; then echo "Run $try of recover has succeeded."; exit 0; fi
  echo "run $try: $(tail -1 recover.txt)"
  keel accept-loss > /dev/null 2>&1; sleep 10
done
status | grep '^!'
keel admin announce --key bo/user.key --yes
keel admin rotate --threshold 1 $me --key bo/user.key --yes 2>&1 | tail -1
grep -q 'the catalog did not take it' recover.txt || unsure "recover fails for another reason"
echo "BUG: every ring is up, and the catalog refuses each recover for 40 s"
exit 1
