#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# A job ends while no watch runs, and then makes its output read-only. With --control it does not.
echo rows > up/out; sleep 1; touch up/finished; sleep 1
if $trigger; then chmod a-w up/out; fi
start_watch; judge_order
