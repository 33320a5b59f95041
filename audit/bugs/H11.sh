#!/bin/bash
# marks: timing slow
# A server has lost its disk, and the operator fills the new one with a copy of a neighbour's `data` (or mounts the wrong volume).
# The server starts without a word, holds the neighbour's voting key, and is never admitted. If a second server then fails,
# `recover` fails too. Control: give "control", and the new disk is empty. Exits 1 if the server stays out.

. "$(dirname "$0")/operator.sh"

sites="a b c d e"; found {a,b,c,d,e}-1; enrol una
una project create p >/dev/null && echo one | una cp - keel://p/f || unsure "the first save"; sleep 12
stop b-1; rm -r b-1/data
[ "$1" = control ] || { stop c-1; cp -a c-1/data b-1/; start c-1; }
start b-1; sleep 45
status | sed '/^SITE/,$d'; grep -E 'WARN|ERROR' b-1.log | grep -v -E 'BBR|lane=' | cut -c29-170 | sort | uniq -c | sort -rn | head -5
status >/dev/null && exit 0
echo "--- a second server dies"; stop d-1; timeout 100 keel admin recover --lost d-1 --yes 2>&1 | grep -v '^  ' | tail -7
echo "BUG: b-1 is never admitted"; exit 1
