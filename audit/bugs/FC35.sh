#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, a subfolder is excluded.
mkdir a; echo p > a/build; must keel cp a/build keel://demo/s/build/x/run.log
pattern=x/; if $trigger; then pattern=build/; fi
keel sync --exclude "$pattern" a keel://demo/s
if keel ls -r keel://demo/s/ | grep -qx s/build; then say 1 "BUG: a file and a folder share a name"; fi
say 0 RIGHT
