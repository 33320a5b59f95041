#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, the two local files are no hard links of each other.
for round in 1 2 3 4 5; do
  mkdir "d$round"; echo old > "d$round/a"
  for name in b c d e f; do if $trigger; then ln "d$round/a" "d$round/$name"; else cp "d$round/a" "d$round/$name"; fi; done
  must keel sync "d$round" "keel://demo/d$round"
  for name in a b c d e f; do echo "new $name" > new; must keel cp new "keel://demo/d$round/$name"; done
  keel sync "keel://demo/d$round" "d$round"; code=$?
  [ $code != 4 ] || say 1 "BUG: a conflict though nobody changed the folder; $(grep -lx old "d$round"/* | wc -l) of 6 files stay old"
  [ $code = 0 ] || say 2 "cannot tell: exit code $code"
done
say 0 RIGHT
