#!/bin/bash
# marks: strict
# `keel restore --at` ignores the offset of a time with a fraction, and `restore -r` exits 0 for a folder that never was.
# Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
bug=0
# As Python's isoformat() writes a time in Tokyo. It is 00:00 in UTC.
said=$(keel restore -r --at 2020-03-01T09:00:00.250000+09:00 keel://demo 2>&1); code=$?
echo "$said" | head -1
[ $code = 0 ] && ! grep -q T00:00:00 <<< "$said" && { echo "BUG: it went back to a time nine hours later than was asked"; bug=1; }

echo good | keel cp - keel://demo/results/a >/dev/null; sleep 2; then=$(date -u +%FT%TZ); sleep 2
echo spoilt | keel cp - keel://demo/results/a >/dev/null
for address in keel://demo/reslts keel://demo/results/a; do
  keel restore -r --at $then $address 2>/dev/null && [ "$(keel cat keel://demo/results/a)" = spoilt ] &&
    { echo "BUG: restore -r $address exited 0, and restored nothing"; bug=1; }
done
keel restore -r --at $then keel://demo/results >/dev/null 2>&1; [ "$(keel cat keel://demo/results/a)" = good ] || exit 2
exit $bug
