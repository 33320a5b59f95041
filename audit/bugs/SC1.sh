#!/bin/bash
# marks: timing slow; needs: faketime
# A member with an empty disk copies one ring slowly, and is accused of a bad disk in its others. With --control it copies fast.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
well() { for _ in $(seq 30); do keel status --full 100 > /dev/null 2>&1 && return; sleep 1; done; say 2 "cannot tell: the cluster is not well"; }
mkdir files && head -c 300000000 /dev/urandom | split -b 300000 -a 3 - files/ || exit

# Only versions of over ten minutes are challenged, so the files are saved a quarter of an hour ago.
library=$(faketime -m now printenv LD_PRELOAD)
keel() { LD_PRELOAD=$library FAKETIME=-15m FAKETIME_DONT_FAKE_MONOTONIC=1 command keel "$@"; }
found
for s in $SERVERS; do
  env LD_PRELOAD="$library" FAKETIME=-15m FAKETIME_DONT_FAKE_MONOTONIC=1 keel serve "$T/$s" >> $s.log 2>&1 & PID[$s]=$!; disown
done
login a
must keel project create p > /dev/null
must keel cp -r files keel://p/files > /dev/null
well; stop $SERVERS; unset -f keel; start $SERVERS; well

stop c-1; rm -r c-1/data
if $trigger; then echo 'refill_bytes_per_second = "2MB"' >> c-1/server.toml; fi
start c-1
end=$((SECONDS + 120))
while ((SECONDS < end)); do
  sleep 3
  keel status --full 100 > status.txt 2>&1 && say 0 "All is well."
  grep 'c-1 does not show its content' status.txt && say 1 "BUG: c-1 is accused, though its disk is sound"
done
grep -q 'c-1 is copying' status.txt && say 0 "It has copied for two minutes, and is not accused."
cat status.txt; say 2 "cannot tell: c-1 is neither well nor copying"
