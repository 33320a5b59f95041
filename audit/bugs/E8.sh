#!/bin/bash
# marks: strict
# `keel sync --delete` deletes the old name of a folder although its new name could not be copied. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
fill() { mkdir -p $1/run; head -c 5000 /dev/urandom > $1/run/x; keel sync $1 keel://$1/backup >/dev/null || exit 2; }
keel project create control >/dev/null && keel project create p >/dev/null || exit 2

# The control: the copy fails at the ring, for want of quota, and nothing is deleted.
fill control; keel project set control --quota 6000 >/dev/null; mv control/run control/results
keel sync --delete control keel://control/backup >/dev/null 2>&1
keel cat keel://control/backup/run/x >/dev/null || exit 2

# Here the copy fails in the plan, since the new name is in Latin-1. An unreadable file or too long a path does the same.
fill p; mv p/run "p/$(printf 'r\xe9sultats')"
keel sync --delete p keel://p/backup; echo "sync exited with $?"
keel ls -r keel://p | grep -q '/x$' || { echo "BUG: Keel now has the file under neither name"; exit 1; }
