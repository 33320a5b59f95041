#!/bin/bash
# marks: timing
# `keel cp FILE` to a folder's name, while two of four servers pause for 12 s. With --control they do not.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; echo a > a.txt
una project create p > /dev/null && una cp a.txt keel://p/sub/first || unsure "the first save"
[ "$1" = --control ] || kill -STOP ${pid[c-1]} ${pid[d-1]}
una cp a.txt keel://p/sub --timeout 60s & copy=$!
sleep 12; kill -CONT "${pid[@]}"; wait $copy; code=$?
una ls -r keel://p > names || unsure listing; cat names
grep -q 'sub$' names || { echo "RIGHT: no file has the folder's name"; exit 0; }
echo "BUG: cp saved the file as sub, and not as sub/a.txt, and exits with $code"; exit 1
