#!/bin/bash
# marks: timing slow; needs: root
# rclone reads a file at the time of a save that a restore has lost. With --control nothing is restored.
# shellcheck disable=SC1091,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
export AWS_EC2_METADATA_DISABLED=true RCLONE_CONFIG=/dev/null
found $old; enrol una; una project create lab > /dev/null 2>&1 || unsure project
echo old | una cp - keel://lab/f || unsure saving
back_up; echo new | una cp - keel://lab/f || unsure "saving again"
sleep 2; at=$(date -u +%FT%TZ); sleep 2
if [ -z "$control" ]; then
  restore; keel admin recover --yes > recover.txt 2>&1 || unsure "the recovery"
  una accept-loss > /dev/null; una project confirm lab --yes > /dev/null || unsure confirming
fi
una run -- rclone cat keel:lab/f > /dev/null || unsure "rclone reads nothing"
got=$(una run -- rclone cat --retries 1 --s3-version-at "$at" keel:lab/f) || exit 0
[ "$got" = new ] && exit 0
echo "BUG: the file held 'new' at that time, and rclone gives '$got'"; exit 1
