#!/bin/bash
# marks: timing
# Saves race for the last of a split project's quota. Those that cannot fit must exit with 6. Exits 1 if any exits with 5.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
{ keel project create p && echo x | keel cp - keel://p/a && echo x | keel cp - keel://p/z &&
  keel admin split --at p/m --yes && keel project set p --quota 1MB; } >/dev/null || exit 2
for name in {a,z}{1..12}; do
  { head -c 100000 /dev/urandom | keel cp - keel://p/$name >/dev/null 2>>errors; echo $? >> codes; } &
done
wait
echo "Nine fit. The exit codes: $(sort codes | xargs)"
grep -m1 'no room could be brought' errors && { echo "BUG: saves got no definite answer, though every server is up"; exit 1; }
exit 0
