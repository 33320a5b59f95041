#!/bin/bash
# marks: timing slow; needs: root
# rclone syncs a file whose bytes a restore from backups has lost. With --control the backups have them.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old a-s b-s c-s; enrol una; una project create reef > /dev/null || unsure project
mkdir data; head -c 3000000 /dev/urandom > data/f
send() { RCLONE_CONFIG=/dev/null una run -- rclone sync data keel:reef/data; }
save() { send || unsure saving; sleep 5; }
if [ $control ]; then save; back_up; else sleep 2; back_up; save; fi
restore; keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
una accept-loss > /dev/null 2>&1; una stat keel://reef/data/f > /dev/null || unsure "the file is not listed"
send || { echo "RIGHT: rclone fails"; exit 0; }
una cat keel://reef/data/f > got; code=$?; cmp -s data/f got && { echo "RIGHT: Keel has the file"; exit 0; }
[ $code = 7 ] || unsure "cat exits with $code"
echo "BUG: rclone sync succeeds, and the file's bytes are still lost"; exit 1
