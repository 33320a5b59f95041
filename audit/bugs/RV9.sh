#!/bin/bash
# marks: strict; needs: root
# restore -r gives a file a live folder's name. --control gives the folder another name.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
name=results; [ -z "$CONTROL" ] || name=runs
echo old | keel cp - keel://demo/work/results; keel rm keel://demo/work/results
mkdir -p work/$name; echo new >work/$name/run-1; keel cp -r work keel://demo/work
code=0; keel restore -r keel://demo/work || code=$?
case $code in 0|1|2|4) ;; *) exit ;; esac
keel ls -r keel://demo/work >names
grep -qx work/results names && grep -qx work/results/run-1 names || say 0 "restore exited with $code, and no file has a folder's name"
down=0; keel cp -r keel://demo/work back || down=$?
say 1 "restore exited with $code, work/results is both a file and a folder, and a download exits with $down"
