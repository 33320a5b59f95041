#!/bin/bash
# marks: timing
# In a project that has split, an `unshare` or a `project set` that is killed half way is never finished by anyone. The removed user goes
# on writing in the second ring, and a limit that was lifted goes on dropping versions there.
# Control: give "control", and nothing is killed. Exits 1 if either shows half a minute later.
[ -z "$INSIDE" ] && INSIDE=1 exec keel-lab up --site boston -- bash "$0" "$@"
cd "$(mktemp -d)" || exit 2; trap 'rm -r $PWD' EXIT; admin="--yes --key $KEEL_HOME/administrator.key"; bug=0
una() { KEEL_HOME=$PWD/una keel "$@"; }
keel admin invite una $admin >/dev/null && una login una.invite >/dev/null && keel admin split --at demo/m $admin || exit 2
keel share demo una --right write >/dev/null && keel project set demo --keep-versions 0 >/dev/null || exit 2
cut_short() {    # Kills the command ever later, until the first ring has taken it.
  [ "$control" ] && { "${@:2}" >/dev/null; return; }
  for delay in $(seq 0.1 0.05 1.5); do (timeout -s KILL $delay "${@:2}"; :) >/dev/null 2>&1; sleep 1; $1 && return; done; exit 2
}
is_out() { ! echo x | una cp - keel://demo/a >/dev/null 2>&1; }
is_lifted() { keel project show demo | grep -q 'at most *unlimited'; }
control=$1; cut_short is_out keel unshare demo una; cut_short is_lifted keel project set demo --keep-versions unlimited; sleep 30
keel project show demo
echo mine | una cp - keel://demo/z-hers && { echo "BUG: the user who was removed still saves"; bug=1; }
for text in one two; do echo $text | keel cp - keel://demo/z >/dev/null || exit 2; done; sleep 2
keel cat --version 1 keel://demo/z || { echo "BUG: a version was dropped under a limit that had been lifted"; bug=1; }
exit $bug
