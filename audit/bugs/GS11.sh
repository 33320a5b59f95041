#!/bin/bash
# marks: strict
# shellcheck disable=SC1091,SC2154
# A drop box is sent a folder of mode 777, which has the name of one with the owner's file. The control's has the usual mode.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel cp - keel://demo/inbox/run/owners <<< mine
must keel link open "$(keel link create keel://demo/inbox/ --right add)" box
mkdir -p up/run; echo 1 > up/run/new
$trigger && chmod 777 up/run
KEEL_HOME=box keel cp -r up keel://demo/inbox/
must keel cp -r keel://demo/inbox got
[ "$(stat -c %a got/run)" = 777 ] && say 1 "anyone may write the owner's copy of the folder"
say 0 "the folder has the usual mode"
