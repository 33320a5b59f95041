#!/bin/bash
# marks: timing slow; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old a-s; stop a-s; sed -i '1i cache_bytes = "128MB"' a-s/server.toml; start a-s; well
enrol una; una project create p > /dev/null || unsure project
head -c 3000000 /dev/urandom > f; save() { una cp f keel://p/f || unsure saving; sleep 3; }
if [ $control ]; then save; back_up; else sleep 2; back_up; save; fi    # The trigger: the file is newer than the backups.
una cat --max-stale 10s keel://p/f | cmp - f || unsure reading; sleep 3    # Now the secondary has all its bytes.
restore; keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
grep 'The bytes' recover.txt; una accept-loss > /dev/null 2>&1; una verify -r keel://p 2>&1 | tail -2
una cat --max-stale 10s keel://p/f | cmp - f || unsure "the secondary had no copy"; echo "After the recovery, the secondary still gives the whole file."

for i in $(seq 16); do head -c 12000000 /dev/urandom | una cp - keel://p/other$i > /dev/null || unsure "saving more"    # Plain use.
  for _ in 1 2 3; do una cat --max-stale 10s keel://p/other$i > /dev/null; done; done
una cat --max-stale 10s keel://p/f > got; code=$?; cmp -s f got && { echo "RIGHT: the file is kept"; exit 0; }
[ $code = 7 ] || unsure "cat exits with $code"
echo "BUG: a running server had the whole file throughout the recovery, nobody fetched it, and Keel has now deleted it"; exit 1
