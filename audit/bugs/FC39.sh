#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, a subfolder's permissions change in place of the top's.
mkdir -p release/sub; echo s > release/sub/f; chmod 700 release release/sub
must keel publish release keel://demo/release
if $trigger; then chmod 755 release; else chmod 755 release/sub; fi
must keel diff keel://demo/release release > changes
[ ! -s changes ] || say 0 RIGHT
must keel publish release keel://demo/release; must keel cp -r keel://demo/release out
[ "$(stat -c %a out)" = 700 ] || say 1 "BUG: diff printed nothing, and publish then changed the folder from 700 to 755"
say 0 RIGHT
