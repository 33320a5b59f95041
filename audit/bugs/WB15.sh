#!/bin/bash
# marks: strict; needs: curl
# A folder is shared at the site with `Bob`, who is enrolled as `bob`. A message that gives his name is right too.
# With --control the name is exact.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
source "$KEEL_REPO/audit/bugs/site.sh" || exit 2
must keel admin invite bob --out bob.invite --yes; KEEL_HOME=$PWD/bob must keel login bob.invite
must keel cp - keel://demo/paper/draft <<< draft
if $trigger; then who=Bob; else who=bob; fi
status=$(web -d "who=$who&right=read&days=0" "$projects/demo/people?path=paper/")
[ "$status" != 303 ] || say 0 "OK: it is shared"
grep -qw bob answer && say 0 "OK: the page gives his name"
grep -qi 'nobody is enrolled' answer || say 2 "cannot tell: status $status"
say 1 "BUG: the site says only that nobody is enrolled so"
