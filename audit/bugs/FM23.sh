#!/bin/bash
# marks: strict; needs: root /dev/fuse
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# Two sites take turns, and each reads the other's save. With --control, nobody looks at the result of a turn.
echo 0 | must keel cp - keel://demo/f
for site in a b; do must keel mount -b --fresh keel://demo $site; done
for site in a b a b a b; do
  bash -c "cd $site; sed '\$a $site' f | sort > t; mv t f; sync ."
  if $trigger; then wc -l $site/f; fi
done
copies=$(find a -name '*conflict*' | wc -l); echo "> $(wc -l < a/f) lines of 7, and $copies copies"
for site in a b; do keel unmount $site; echo "> unmount: $?"; done
[ "$copies" = 0 ] || say 1 "BUG: conflicts where there was none"
say 0 RIGHT
