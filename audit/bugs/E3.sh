#!/bin/bash
# marks: strict
# `keel sync` from Keel replaces a local file that no sync has copied, and so exists nowhere else, and exits 0.
# It does so even to a file that the sync before had reported as a conflict. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
colleague() { echo "$2" | keel cp - keel://demo/d/$1 >/dev/null || exit 2; sleep 1.1; }
mkdir d; echo shared > d/a; keel sync d keel://demo/d >/dev/null || exit 2    # the two folders have a record from here on
bug=0

colleague notes "colleague, first"
echo "my day of work" > d/notes; sleep 1.1
keel sync keel://demo/d d; code=$?
[ $code = 4 ] && [ "$(cat d/notes)" = "my day of work" ] || exit 2            # the control: the conflict is seen
colleague notes "colleague, second"
keel sync keel://demo/d d; echo "the next sync exited with $?"
grep -rq "my day of work" d || { echo "BUG: the file that was left alone as a conflict has been replaced"; bug=1; }

echo "my results" > d/results.csv; sleep 1.1
colleague results.csv "colleague's results"
keel sync keel://demo/d d; echo "that sync exited with $?"
grep -rq "my results" d || { echo "BUG: a file that was made after the last sync has been replaced"; bug=1; }
exit $bug
