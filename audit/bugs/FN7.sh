#!/bin/bash
# marks: timing; needs: root
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
found a-1 b-1 c-1 d-1; enrol una; { una project create p && echo 1 | una cp - keel://p/f; } > /dev/null || unsure project
[ $control ] || { stop c-1 d-1; sleep 5; }    # The trigger: the quorum went a few seconds ago.
said=$(una rm --json --timeout 5s --if-version 1 keel://p/f 2>&1); code=$?; echo "$said"
echo 2 | una cp --json --timeout 5s --if-absent - keel://p/g    # For comparison.
[ $code = 5 ] && ! grep -qE '[0-9a-f]{64}@|not saved' <<< "$said" && { echo "BUG: exit code 5, with neither a request nor 'not saved'"; exit 1; }
echo RIGHT
