#!/bin/bash
# marks: strict; needs: root /dev/fuse
# Lines are appended to a log of 9 MB under a quota of 200 MB. In the control the log has 8 MB.
[ "$1" = --control ] && export CONTROL=1 || export CONTROL=
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/mounts.sh" || exit 2
found; start $SERVERS; sleep 3; login a
{ keel project create lab && keel project set lab --quota 200MB --yes; } > setup.log 2>&1 || cannot "no project"
used() { keel project show lab --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["used_bytes"])'; }
mnt keel://lab A
[ -n "$CONTROL" ] && SIZE=8000000 || SIZE=9000000
base64 /dev/urandom | head -c $SIZE > A/run.log; sync A || cannot "no first save"
BEFORE=$(used) || cannot "no usage"; SAVED=0
for n in $(seq 30); do echo "step $n" >> A/run.log; sync A/run.log || break; SAVED=$n; done
AFTER=$(used) || cannot "no usage"; [ $SAVED != 0 ] || cannot "no line was saved"
echo "$SAVED of 30 short lines were saved, and used_bytes grew from $BEFORE to $AFTER"
[ $((AFTER - BEFORE)) -lt $((SAVED * 4400000)) ]
