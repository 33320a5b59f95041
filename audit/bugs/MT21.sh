#!/bin/bash
# marks: strict; needs: root /dev/fuse
# A project takes no more saves, and the pending work is copied out. In the control the work has no link, empty folder or program.
[ "$1" = --control ] && export CONTROL=1 || export CONTROL=
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/mounts.sh" || exit 2
found; start $SERVERS; sleep 3; login a
bob() { KEEL_HOME=$T/bob keel "$@"; }
{ admin invite bob --yes && bob login bob.invite --site b && bob project create lab && bob share lab una --right write; } > setup.log 2>&1 || cannot "$(tail -3 setup.log)"
mkdir work; echo 42 > work/run-7.csv
[ -n "$CONTROL" ] || { ln -s run-7.csv work/best.csv; mkdir work/logs; echo true > work/go.sh; chmod 755 work/go.sh; }
mnt keel://lab A
bob share lab una --right read >> setup.log 2>&1 || cannot "no change of right"
cp -a work A/ || cannot "no copy"
timeout 60 keel unmount A 2> /dev/null && cannot "it was saved"
keel pending 2> /dev/null; keel pending --copy-to out > said 2>&1; CODE=$?; cat said
[ -f out/whole/lab/work/run-7.csv ] || cannot "nothing was copied"
echo "--copy-to exited with $CODE, and of [$(find work -mindepth 1 -maxdepth 1 -printf '%f(%y) ')] it gave [$(find out/whole/lab/work -mindepth 1 -maxdepth 1 -printf '%f(%y) ')]"
[ ! -L work/best.csv ] || [ -n "$(find out -name best.csv)" ] || grep -q best.csv said
