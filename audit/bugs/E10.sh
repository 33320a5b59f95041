#!/bin/bash
# marks: timing
# One file is moved back and forth within one ring. Readers of a folder of over 1,000 files see it under neither name, or
# under both, and `cp -r` exits 0 without it. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
try() {   # a folder with this many other files; prints how often each number of names was seen
  mkdir $1; (cd $1; touch $(seq -f m%g $1); echo x > a); keel cp -r $1 keel://demo/$1 >/dev/null || exit 2
  rm -f stop
  for _ in $(seq 2000); do
    [ -e stop ] && break; keel mv keel://demo/$1/a keel://demo/$1/z; keel mv keel://demo/$1/z keel://demo/$1/a
  done >/dev/null &
  for _ in $(seq 30); do keel ls -r keel://demo/$1 | grep -c '/[az]$'; done > seen
  for n in $(seq 8); do keel cp -r --exclude 'm*' keel://demo/$1 copy$1-$n >/dev/null && ls copy$1-$n | wc -l; done > copied
  touch stop; wait
  echo "$1 other files. Names in each listing: $(xargs < seen). Files in each copy that exited 0: $(xargs < copied)"
  ! grep -qv '^1$' seen copied
}
try 500 || exit 2
try 2500 || { echo "BUG: readers saw half of an atomic move"; exit 1; }
