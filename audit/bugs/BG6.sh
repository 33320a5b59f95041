#!/bin/bash
# marks: timing slow
# A ring of 800,000 files is split in the middle, and one member is then killed and started again.
# With --control there is no split. It needs 3 GB in TMPDIR.
source "$KEEL_REPO/audit/bugs/aged.sh" || exit 2
age 800000
for _ in $(seq 30); do keel status > status.txt 2>&1 && break; sleep 1; done
quietly keel status

! $trigger || quietly admin split --at p/t/run-0040/ --yes
sleep 15
quietly admin ok-to-stop d-1
stop d-1; start d-1
began=$SECONDS
sleep 2
until keel status > status.txt 2>&1; do
    if ((SECONDS - began > 75)); then
        grep -E '^(!|1)' status.txt
        grep -q "d-1 is checking" status.txt || say 2 "cannot tell: something else needs attention"
        say 1 "BUG: 75 s after its restart, d-1 does not count, and the new ring has no fault to spare"
    fi
    sleep 1
done
say 0 "fine: d-1 counts again after $((SECONDS - began)) s"
