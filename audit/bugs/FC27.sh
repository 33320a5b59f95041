#!/bin/bash
# marks: timing; needs: root
# FN6, with a `keel status` by the user after the recovery. With --control there is no recovery.
# shellcheck disable=SC2015,SC2034,SC2154
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
found a-1 b-1 c-1 d-1; enrol una; { una project create p && una project set p --keep-versions 1 --yes; } > /dev/null || unsure project
prepare a-2 b-2; spec "${!line[@]}" > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ a-2 b-2; well
for f in edited removed; do echo 1 | una cp - keel://p/d/$f > /dev/null || unsure saving; done
una sync keel://p/d copy || unsure syncing; sleep 3
if [ -z "$control" ]; then    # The trigger: a recovery, which drops nothing.
  stop a-1 b-1; sleep 3
  keel admin recover --lost a-1,b-1 --yes > recover.txt 2>&1 || unsure "the recovery failed"; grep -i 'lost' recover.txt | sort -u | head -8
  una accept-loss; una status >/dev/null
fi
for i in 2 3; do echo $i | una cp --yes - keel://p/d/edited > /dev/null || unsure saving; done; una rm keel://p/d/removed
for _ in 1 2; do una sync --delete keel://p/d copy; done
[ "$(cat copy/edited)" = 3 ] && [ ! -e copy/removed ] || { echo "BUG: nothing was lost, but the copy no longer follows Keel"; exit 1; }
echo RIGHT
