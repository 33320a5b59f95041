#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
export TMPDIR=/dev/shm
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
found a-1 b-1 c-1 d-1; enrol una
una project create p $([ $control ] || echo --private) > /dev/null && echo x | una cp - keel://p/x && una project show p > /dev/null || unsure "the set-up"
sleep 2; stop b-1 c-1 d-1; sleep 2
[ "$(una cat keel://p/x --max-stale 1h)" = x ] || unsure "a plain read fails too"
una project show p --max-stale 1h; first=$?; una project show p --newest; second=$?
[ $first$second = 00 ] && { echo "RIGHT: the project is shown without a quorum"; exit 0; }
echo "BUG: project show exits with $first under --max-stale, and with $second under --newest"; exit 1
