#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/order.sh" || exit 2
# A sync has an output, its manifest, and many later files. With --control it has none of those.
head -c 30000000 /dev/urandom > up/out; sleep 0.1; echo out > up/finished; sleep 0.1
if $trigger; then seq 20 | split -l 1 - up/later-; fi
must keel sync up keel://demo/w
judge_order
