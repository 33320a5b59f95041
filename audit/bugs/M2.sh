#!/bin/bash
# marks: strict; needs: strace
# A program has a file open, as a logger or a database does. `sync` from Keel replaces or deletes the file, and exits 0. What the program
# writes afterwards succeeds, and is in no file. Control: give "control", and the program opens the file after the sync, on a disk that can swap. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0" "$@"
cd "$(mktemp -d)" || exit 2; trap 'rm -rf "$PWD"' EXIT; bug=0
mkdir d; echo start > d/replaced; echo start > d/deleted; echo x > d/other; keel sync d keel://demo/d >/dev/null || exit 2
echo colleague | keel cp - keel://demo/d/replaced >/dev/null && keel rm keel://demo/d/deleted >/dev/null || exit 2
[ "$1" = control ] || exec 3>>d/replaced 4>>d/deleted
keel sync --delete keel://demo/d d 3>&- 4>&-; echo "sync exited with $?"
[ "$1" = control ] && exec 3>>d/replaced 4>>d/deleted
echo "result one" >&3 && echo "result two" >&4 && exec 3>&- 4>&- || exit 2
for text in "result one" "result two"; do grep -rq "$text" d || { echo "BUG: \"$text\" was written without an error, and is in no file"; bug=1; }; done

# The second way needs strace. It answers renameat2 with EINVAL, as NFS does, and holds the call for 2 s, so that an edit can come just then.
command -v strace >/dev/null || exit $bug
nfs=error=EINVAL:; [ "$1" = control ] && nfs=
mkdir n; echo start > n/f; keel sync n keel://demo/n >/dev/null && echo colleague | keel cp - keel://demo/n/f >/dev/null || exit 2
strace -f -qq -o trace -e trace=renameat2 -e inject=renameat2:${nfs}delay_enter=2000000 keel sync keel://demo/n n & job=$!
for _ in $(seq 200); do grep -qs EXCHANGE trace && break; sleep 0.05; done
echo "my edit" > n/f; wait $job; echo "sync exited with $?"
grep -rq "my edit" n || { echo "BUG: with no RENAME_EXCHANGE, an edit that was written and closed is in no file"; bug=1; }
exit $bug
