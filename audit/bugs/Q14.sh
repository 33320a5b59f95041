#!/bin/bash
# marks: timing
# Known issue Q14: a change of a group that meets a change of administrators ends as a conflict, though it applies.
. "$(dirname "$0")/operator.sh"
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
for g in $(seq 8); do keel admin group lab$g --manager una --yes >/dev/null || unsure "making a group"; done
churn() { until [ -e over ]; do for change in add remove; do una group $change $1 una 2>>$1.said >/dev/null; [ $? = 4 ] && tail -1 $1.said >> conflicts; done; done; }
for g in $(seq 8); do churn lab$g & churners+=" $!"; done
until [ $SECONDS -gt 40 ] || grep -s "but these rings do not" conflicts; do
  keel admin rotate --threshold 1 ${admins//\"/} $(keel admin keygen key$RANDOM) --yes >/dev/null || unsure "rotating"
done
touch over; wait $churners
! grep -qs "but these rings do not" conflicts
