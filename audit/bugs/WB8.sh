#!/bin/bash
# marks: strict
# A folder of 6 MB is deleted and restored, under a quota of 10 MB. With --control the quota is 20 MB.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
if $trigger; then quota=10MB; else quota=20MB; fi
must keel project create p; must keel project set p --quota $quota --yes
mkdir run; for n in $(seq 600); do head -c 10000 /dev/urandom > "run/$n"; done
must keel sync run keel://p/run; must keel rm -r --yes keel://p/run
keel restore -r --yes keel://p/run > said 2>&1 && say 0 "OK: the folder is back"
grep -q quota said || say 2 "cannot tell: $(tail -1 said)"
say 1 "BUG: the project keeps the files, and cannot restore them: $(tail -1 said)"
