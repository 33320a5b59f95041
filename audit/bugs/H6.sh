#!/bin/bash
# marks: timing
# Two administrators each add a server, and one answers the question later than the other. Both servers get the same number, and the
# later order overwrites the earlier, whose server has seats by then. Both commands succeed. `admin group` loses a change in the same way.
# Control: give "control", and the commands run one after the other. Exits 1 if one command undoes another.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1; enrol una; enrol vera; enrol li; bug=0
ask() { rm -f answer; mkfifo answer; "$@" < answer > late.out 2>&1 & job=$!; exec 3> answer; until grep -q 'y/N' late.out || ! kill -0 $job; do sleep 0.2; done; }
agree() { echo y >&3; wait $job; echo "the later command exited with $?"; }
prepare b-2 c-2; spec {a,b,c,d}-1 b-2 > one.toml; spec {a,b,c,d}-1 c-2 > two.toml
ask keel admin add two.toml; [ "$1" = control ] && agree
keel admin add one.toml --yes | head -1 | cut -c1-50; install_ b-2; sleep 2; keel admin replace b-1 --yes 2>&1 | tail -1
[ "$1" = control ] || agree; head -1 late.out | cut -c1-50; install_ c-2; sleep 15
status | sed '/^SITE/,$d'
status --json | grep -q '"name":"b-2"' || { echo "BUG: b-2, which has a seat in every ring, is no longer in the cluster"; bug=1; }

keel admin group lab --manager una --manager vera --invitations 5 --yes >/dev/null
ask keel admin group lab --invitations 50; [ "$1" = control ] && agree
keel admin group lab --dismiss una --yes | tail -1; [ "$1" = control ] || agree
una group add lab li && { echo "BUG: the manager who was dismissed is a manager again"; bug=1; }
exit $bug
