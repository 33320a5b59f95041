#!/bin/bash
# marks: timing
# `keel unshare` of an owner of a split private project is cut short, and run again as the documents say. It reports
# success, but the removed owner's recovery key is still an owner in the later ring. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel-lab up --site boston -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
admin() { keel admin "$@" --yes --key "$KEEL_HOME/administrator.key"; }
eve() { KEEL_HOME=$PWD/eve keel "$@"; }
{ admin invite eve --out eve.invite && eve login eve.invite; } >/dev/null || exit 2
EVE=$(eve whoami --json | sed 's/.*"key":"\([0-9a-f]*\)".*/\1/')

prepare() {   # a split private project, of which Eve is an owner, and has a recovery key
  keel project create $1 --private && echo precious | keel cp - keel://$1/z && admin split --at $1/m &&
  accept=$(keel share $1 $EVE --right owner | grep -o 'project accept .*') && eve $accept &&
  eve project recovery-key $1 $1.recovery || return
  # The last 32 bytes of the file, before its checksum of 8, are a user's key like any other.
  rm -rf rk; cp -r eve rk; tail -n +2 $1.recovery | tr -d '\n' | rev | cut -c17-80 | rev > rk/user.key
}
rk() { KEEL_HOME=$PWD/rk keel "$@"; }

prepare control >/dev/null 2>&1 || exit 2
keel unshare control $EVE >/dev/null || exit 2
rk rm keel://control/z 2>/dev/null && { echo "the control failed"; exit 2; }
echo "control: after an unshare that ran to its end, Eve's recovery key can delete nothing"

for delay in 0.35 0.45 0.55 0.65 0.25 0.8; do
  p=p${delay#0.}
  prepare $p >/dev/null 2>&1 || exit 2
  timeout -s INT $delay keel unshare $p $EVE; sleep 1
  keel project members $p | grep -q "in some rings only" || continue
  echo "--- unshare was cut short after $delay s. The same by name:"; keel unshare $p eve; echo "exit $?"
  echo "--- and again by key:"; keel unshare $p $EVE || exit 2
  echo "--- Eve, with her recovery key:"
  if rk rm keel://$p/z && rk rm --erase-version 1 keel://$p/z; then
    keel cat --version 1 keel://$p/z
    echo "BUG: after unshare had succeeded, the removed owner deleted a file and erased its only version"; exit 1
  fi
  exit 0
done
echo "never cut short between the rings"; exit 2
