#!/bin/bash
# marks: strict
# A co-writer plants a link with one download. A later `keel sync --delete` or `keel cp -r` whose destination is that
# name writes and deletes wherever the link points. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
eve() { KEEL_HOME=$PWD/eve keel "$@"; }
{ keel admin invite eve --out eve.invite --yes && eve login eve.invite && keel share demo eve --right write; } >/dev/null || exit 2
mkdir -p home/.ssh home/thesis; echo "my key" > home/.ssh/authorized_keys; echo "three years" > home/thesis/only-copy.tex
touch -d '1 hour ago' home/.ssh/authorized_keys home/thesis/only-copy.tex

# Eve saves two links. The victim fetches the project, as every day.
mkdir plant; ln -s ../.ssh plant/data; ln -s ../thesis plant/figures
eve cp -r plant keel://demo/work >/dev/null || exit 2
keel sync keel://demo/work home/work >/dev/null || exit 2
# Eve puts folders in their place, and says "I have updated data/ and figures/".
eve rm keel://demo/work/data keel://demo/work/figures >/dev/null
echo "eve's key" | eve cp - keel://demo/work/data/authorized_keys >/dev/null
echo "a plot" | eve cp - keel://demo/work/figures/plot.png >/dev/null

keel cp keel://demo/work/data/authorized_keys home/work/data; echo "control, cp of one file: exit $?"
[ "$(cat home/.ssh/authorized_keys)" = "my key" ] || exit 2
keel cp -r keel://demo/work/data home/work/data; echo "cp -r: exit $?"
keel sync --delete keel://demo/work/figures home/work/figures; echo "sync --delete: exit $?"
bug=0
[ "$(cat home/.ssh/authorized_keys)" = "my key" ] || { echo "BUG: ~/.ssh/authorized_keys now holds: $(cat home/.ssh/authorized_keys)"; bug=1; }
[ -e home/thesis/only-copy.tex ] || { echo "BUG: ~/thesis/only-copy.tex was deleted"; bug=1; }
exit $bug
