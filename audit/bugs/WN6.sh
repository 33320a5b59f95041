#!/bin/bash
# marks: strict
# A listing of a time at which a subfolder had no files. With --control the versions that tell so are all kept.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel cp - keel://demo/top/a <<< a; sleep 2; time=$(date -u +%FT%TZ); sleep 3
for text in one two; do must keel cp - keel://demo/top/later/b <<< $text; done
! $trigger || must keel rm --erase-version 1 --yes keel://demo/top/later/b
keel ls --at $time keel://demo/top/ > names; code=$?; cat names
[ $code = 0 ] && grep -q later/ names && say 1 "the listing shows a folder that was made later, and exits with 0"
[[ $code = [03] ]] && say 0 "the listing does not show the later folder"
