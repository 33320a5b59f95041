#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# A job adds to its output after a first marker, before the watch has sent either. With --control it does not.
touch up/first; start_watch; watch=$!; await w/first
kill -STOP "$watch"
echo rows > up/out; sleep 0.1; touch up/finished; sleep 0.1
if $trigger; then echo more >> up/out; fi
kill -CONT "$watch"; judge_order
