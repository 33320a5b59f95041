#!/bin/bash
# marks: timing
# `project rm --erase-history` is killed just after the catalog has decided. `project ls` no longer has the project,
# but its ring keeps every old version, and a former member goes on reading them.
# Control: give "control", and nothing is killed. Exits 1 if the former member can still read after half a minute.
[ -z "$INSIDE" ] && INSIDE=1 exec keel-lab up --site tokyo -- bash "$0" "$@"
cd "$(mktemp -d)" || exit 2; trap 'rm -rf "$PWD"' EXIT; admin="--yes --key $KEEL_HOME/administrator.key"
una() { KEEL_HOME=$PWD/una keel "$@"; }
keel admin invite una $admin >/dev/null && una login una.invite >/dev/null || exit 2
keel project create trial && keel share trial una --right read >/dev/null && echo "the patients' names" | keel cp - keel://trial/f &&
  keel rm keel://trial/f && una cat --version 1 keel://trial/f >/dev/null || exit 2
is_gone() { list=$(keel project ls) && ! grep -q '^trial' <<< "$list"; }
if [ "$1" = control ]; then keel project rm --erase-history trial; else
  for delay in $(seq 0.3 0.1 4); do (timeout -s KILL $delay keel project rm --erase-history trial; :) >/dev/null 2>&1; sleep 1; is_gone && break; done
fi
is_gone || exit 2
sleep 30; echo "--- The projects:"; keel project ls; echo "--- The former member:"
una cat --version 1 keel://trial/f || exit 0
echo "BUG: a fresh read returns a version of a project that was removed with --erase-history"; exit 1
