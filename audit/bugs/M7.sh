#!/bin/bash
# marks: timing
# A writer's saves are all refused as over a quota of 1 MB, which the administrators imposed. Their bytes stay on the disks all the same.
# Control: give "control", and the files fit. Exits 1 if a primary's disk has grown by over 20 times the quota.
if [ -z "$INSIDE" ]; then
  dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; INSIDE=$dir keel demo --dir "$dir/cluster" -- bash "$(realpath "$0")" "$@"; exit
fi
cd "$INSIDE"; used() { du -sm $(find cluster -type d -name 'boston-primary') | cut -f1; }
keel admin set-quota demo 1MB --yes || exit 2; before=$(used)
big() { head -c $1 /dev/urandom > big; keel cp big keel://demo/big; }
size=50000000; [ "$1" = control ] && size=1000
for n in 1 2; do big $size; echo "exit code $?; one primary has grown by $(($(used) - before)) MiB"; done
sleep 30; grown=$(($(used) - before)); [ $grown -gt 20 ] || exit 0
echo "BUG: one primary keeps $grown MiB of saves that were refused"
# The second way lasts for ever: 10,000 empty files, with long names.
deep=empty/$(printf '%0240d/%0240d/%0240d' 0 0 0); mkdir -p $deep; (cd $deep; head -c 1200000 /dev/urandom | od -An -v -tx1 -w120 | tr -d ' ' | xargs touch)
before=$(used); keel cp -r empty keel://demo/empty >/dev/null; echo "saving 10 MB of names exited with $?; one primary has grown by $(($(used) - before)) MiB more"
keel project show demo | grep 'files\|quota'; exit 1
