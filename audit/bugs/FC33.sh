#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, the first job binds nothing.
bound() { unshare -m bash -c 'mount --bind "$1" "$2" || exit 99; shift 2; "$@"' - "$@"; }
mkdir -p v/out j2; echo 1 > v/out/f; echo job2 > j2/f
if $trigger; then must bound v v keel sync v/out keel://demo/v; else must keel sync v/out keel://demo/v; fi
bound j2 v/out keel sync v/out keel://demo/v; code=$?
[ "$code" != 99 ] || say 2 "cannot tell: no bind mount"
got=$(keel cat keel://demo/v/f) || say 2 "cannot tell: no file"
[ "$got" = 1 ] || say 1 "BUG: replaced, with exit code $code"
say 0 RIGHT
