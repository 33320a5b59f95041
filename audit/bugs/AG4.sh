#!/bin/bash
# marks: timing slow
# 80 projects of one quiet ring keep old versions for 16 s, and each replaces one file. With --control one project replaces 80.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
projects=80; [ "$1" != --control ] || projects=1
for n in $(seq $projects); do { una project create p$n && una project set p$n --keep-for 16s --yes; } > /dev/null || unsure "creating p$n"; done
file() { echo "keel://p$(($1 % projects + 1))/f$1"; }
for text in old new; do for n in $(seq 80); do echo $text | una cp - "$(file $n)" --yes > /dev/null || unsure "a save"; done; done
sleep 32
served=0; for n in $(seq 80); do
  una cat --version 1 "$(file $n)" > /dev/null 2>&1; case $? in 0) served=$((served + 1));; 3) ;; *) unsure "a read";; esac
done
[ $served = 0 ] || { echo "BUG: $served of 80 old versions are still served at twice their limit"; exit 1; }
echo "OK: all 80 old versions have expired"
