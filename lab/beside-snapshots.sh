#!/bin/bash
# Times saves in a project that has 100 snapshots, and in one that has none, in turn. It then reads them back.
#
#     keel-lab up --site hamburg -- lab/beside-snapshots.sh
set -euo pipefail
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cd "$work"
mkdir files
renew() { head -c 10000000 /dev/urandom | split -b 1000 -a 4 - files/; }
one_by_one() { for file in files/aaa?; do keel cp "$file" "keel://$1/$file"; done; }

renew
for project in none hundred; do
    keel project create $project
    keel cp -r files keel://$project/files
done >/dev/null
for n in $(seq 100); do keel snapshot create keel://hundred "s$n"; done >/dev/null

for order in "none hundred" "hundred none" "none hundred" "hundred none"; do
    for project in $order; do
        renew
        TIMEFORMAT="$project: 26 saves, one by one: %R s"
        time one_by_one "$project" >/dev/null
        TIMEFORMAT="$project: 10,000 saves at once: %R s"
        time keel cp -r files "keel://$project/files" >/dev/null
        keel cp -r "keel://$project/files" back >/dev/null
        diff -r files back
        rm -r back
    done
done
