#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control nothing is erased.
export RCLONE_CONFIG=/dev/null
save() { echo "$1" > new; must keel cp new keel://demo/d/f; }
save v1; sleep 2; save v2; sleep 2; at=$(date -u +%FT%TZ); sleep 2; save v3
if $trigger; then must keel rm --erase-version 2 keel://demo/d/f; fi
keel cat --at "$at" keel://demo/d/f; echo "> keel cat --at exited with $?"
rclone copy --s3-version-at "$at" keel:demo/d out; code=$?
if [ $code = 0 ] && [ -e out/f ] && [ "$(cat out/f)" != v2 ]; then say 1 "BUG: rclone exited with 0, and gave $(cat out/f) for the time of v2"; fi
$trigger || [ "$(cat out/f)" = v2 ] || say 2 "cannot tell: the control got no file"
say 0 RIGHT
