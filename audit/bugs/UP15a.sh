#!/bin/bash
# marks: timing slow
# A project has 90 MB of files in a quota of 100. All are rewritten, and a sync is refused. So is the next, after more rewrites.
# With --control the first of those is left out.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create p --faults 1 > /dev/null
must keel project set p --quota 100MB > /dev/null
mkdir job
rewrite() { for n in $(seq 18); do head -c 5000000 /dev/urandom > "job/$n"; done; }
rewrite; must keel sync job keel://p/job
if $trigger; then
    rewrite; keel sync job keel://p/job > /dev/null 2>&1
    [ $? = 6 ] || say 2 "cannot tell: the first sync was not refused"
fi
rewrite; keel sync job keel://p/job > said 2>&1; code=$?
[ $code = 6 ] && say 0 "right: it is refused for the quota"
grep -q "unsaved uploads" said && say 1 "BUG: a healthy cluster made it exit with $code"
say 2 "cannot tell: exit code $code. $(tail -n 1 said)"
