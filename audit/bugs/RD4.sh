#!/bin/bash
# marks: timing slow
# Primaries with 128 MiB take a few large files, once their caches are warm. With --control the large files are left out.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
found
for s in $SERVERS; do echo 'memory_bytes = "128MiB"' >> "$s/server.toml"; done
start $SERVERS; login a
peak() { for s in $SERVERS; do awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${PID[$s]}/status"; done | sort -n | tail -n 1; }
keel project create p -f 1 > /dev/null || exit 2
mkdir job; for i in $(seq 1000 3999); do echo "$i" > "job/f$i"; done
for i in $(seq 20); do keel cp -r job/ "keel://p/small$i/" > /dev/null 2>&1 || exit 2; sleep 1; done
sleep 3
before=$(peak)
[ "$before" -le 140 ] || { echo "cannot tell: the small files alone took $before MiB"; exit 2; }
if [ "$1" != --control ]; then
  for user in 1 2 3 4; do
    (for i in $(seq 8); do head -c 9000000 /dev/urandom | keel cp - "keel://p/large$user-$i" > /dev/null || touch failed; done) &
  done
  wait
fi
sleep 3
[ -e failed ] && { echo "cannot tell: an upload failed"; exit 2; }
after=$(peak)
[ "$after" -le 140 ] && { echo "OK: the peak went from $before to $after MiB"; exit 0; }
echo "BUG: 32 saves took a primary from $before to $after MiB. Its limit is 128, and a tenth more is 141."
exit 1
