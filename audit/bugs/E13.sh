#!/bin/bash
# marks: strict
# `keel cp` of one file changes the permissions of the file that it replaces. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
umask 022; bug=0
echo new | keel cp - keel://demo/f >/dev/null || exit 2
for mode in 600 664 660 444; do
  rm -f f; echo old > f; chmod $mode f; keel cp keel://demo/f f >/dev/null || exit 2
  [ $(stat -c %a f) = $mode ] || { echo "BUG: a file of mode $mode became $(stat -c %a f)"; bug=1; }
done
# An empty destination, as from a variable that is not set, means the current folder, which then gets a co-writer's mode.
mkdir -m 777 open; echo x > open/x; keel cp -r open keel://demo/open >/dev/null || exit 2
mkdir -m 700 home; (cd home; keel cp -r keel://demo/open "" >/dev/null 2>&1)
[ $(stat -c %a home) = 700 ] || { echo "BUG: the existing folder of mode 700 became $(stat -c %a home)"; bug=1; }
exit $bug
