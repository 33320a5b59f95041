#!/bin/bash
# marks: strict
# `rclone rmdirs` tidies a project that `keel` created, and that has no files just now. With --control it has one.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create reef; must keel cp - keel://reef/a <<< a
! $trigger || must keel rm keel://reef/a
export RCLONE_CONFIG=/dev/null; must rclone lsf keel:reef; rclone rmdirs keel:reef
keel project show reef; code=$?
[ $code = 3 ] && say 1 "rclone rmdirs removed the project"
[ $code = 0 ] && say 0 "the project is still there"
