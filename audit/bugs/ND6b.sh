#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# A job closes its output while a child has a copy of the descriptor. With --control there is no child.
touch up/first; start_watch; await w/first
exec 3> up/out; echo rows >&3
if $trigger; then sleep 3 & fi
exec 3>&-; sleep 1; touch up/finished; judge_order
