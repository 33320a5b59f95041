#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# One sync has a large output and its marker. With --control, an earlier sync has sent the output.
head -c 30000000 /dev/urandom > up/out
$trigger || must keel sync up keel://demo/w
touch up/finished
must keel sync up keel://demo/w
judge_order
