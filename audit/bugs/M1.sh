#!/bin/bash
# marks: strict
# A synced folder is put back from a backup, and so holds an older copy of a file, with its older time. The next `sync` takes Keel back
# to that copy and exits 0. A colleague's `sync` from Keel then replaces the last copy of the newer work, and exits 0 too.
# Control: give "control", and the sync has no record. It then goes by the times, and protects the newer file. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0" "$@"
cd "$(mktemp -d)" || exit 2; trap 'rm -rf "$PWD"' EXIT
keel project set demo --keep-versions 0 >/dev/null || exit 2
mkdir mine; echo "first draft" > mine/thesis; touch -d '1 week ago' mine/thesis; keel sync mine keel://demo/d >/dev/null || exit 2
tar cf backup.tar mine
echo "a week of work" > mine/thesis; keel sync mine keel://demo/d >/dev/null && keel sync keel://demo/d other >/dev/null || exit 2
rm -r mine; tar xf backup.tar                          # the folder is lost, and comes back from last week's backup
[ "$1" = control ] && rm -r "$KEEL_HOME/syncs"
keel sync mine keel://demo/d; echo "the sync to Keel exited with $?"
keel sync keel://demo/d other; echo "the sync from Keel, to a second folder, exited with $?"
sleep 2; keel cat --version 2 keel://demo/d/thesis | grep -q "a week" && exit 0
grep -rq "a week" mine other && exit 0
echo "BUG: the newer work is in neither folder, and not in Keel. All three hold: $(keel cat keel://demo/d/thesis)"; exit 1
