#!/bin/bash
# marks: strict
# A recovery drops a save, and an owner who did not see it looks at the project. With --control he saw it.
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol bo; una project create p > /dev/null && una share p bo --right own > /dev/null || unsure project
spares a-2 b-2 c-2; stop d-1
echo precious | una cp - keel://p/f || unsure saving
[ "$1" != --control ] || as bo cat keel://p/f || unsure reading
recover
as bo project show p > shown 2>&1; code=$?; cat shown
grep -qiE 'recover|lost|loss' shown && { echo "RIGHT: he is told"; exit 0; }
[ $code = 0 ] || unsure "project show exits with $code"
as bo cat keel://p/f; [ $? = 3 ] || unsure "the save was not dropped"
echo "BUG: nothing tells an owner that his project has lost a confirmed save"; exit 1
