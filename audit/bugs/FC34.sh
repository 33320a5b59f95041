#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, the old file has no ACL.
must unshare -Ur true; echo old > u
if $trigger; then must setfacl -m u:1234:rw u; fi
out=$(unshare -Ur keel cp keel://demo/hello.txt u 2>&1) || say 1 "BUG: $out"
say 0 RIGHT
