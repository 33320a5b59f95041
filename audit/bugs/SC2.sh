#!/bin/bash
# marks: timing alone; needs: root curl /sys/fs/cgroup/memory
# A member whose map is larger than its memory is away for 20 s, at 1,000 saves a second. It is still copying 75 s later.
# With --control it is away for no time, and follows the same load by blocks.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154,SC2317
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
group=/sys/fs/cgroup/memory$(grep :memory: /proc/self/cgroup | cut -d: -f3)/keel-sc2-${T##*.}
source_files=$(mktemp -d -p /dev/shm) || exit
end() { touch end; stop "${!PID[@]}"; wait; rmdir "$group"; rm -rf "$source_files"; say "$@"; }
mkdir "$group" && echo $((440 << 20)) > "$group/memory.limit_in_bytes" || end 2 "cannot tell: no control group"

# Tiny files whose names fall anywhere in the map. Long paths make a large map quickly.
save() {
  python3 -c 'import os, sys
os.makedirs(sys.argv[1])
for _ in range(int(sys.argv[2])):
    name = os.urandom(16).hex()
    with open(f"{sys.argv[1]}/{name}", "w") as file: file.write(name)' "$source_files/$1" $2 &&
    timeout $3 keel cp -r "$source_files/$1/" "keel://p/$(printf '%0240d/' 1 2 3)" > /dev/null 2>&1
}
is_current() { curl -s "$HOST:$((PORT[d-1] + 1))/metrics" |
  awk '/^keel_ring_voting{ring="1"} 1/ { v = 1 } /^keel_ring_head_age_seconds{ring="1"}/ && $2 < 3 { a = 1 } END { exit !(v && a) }'; }

found; start $SERVERS; login a
keel project create p > /dev/null && save first 300000 200 || end 2 "cannot tell: the import failed, or was too slow"
(for n in $(seq 110); do [ -e end ] && break; save $n 1000 10 & sleep 1; done; wait) &

stop d-1
echo 'memory_bytes = "128MiB"' >> d-1/server.toml
find d-1/data/{nodes,index} -type f -exec sh -c 'for f; do sync "$f"; dd if="$f" iflag=nocache count=0 status=none; done' sh {} +
if $trigger; then sleep 20; fi
(echo $BASHPID > "$group/cgroup.procs"; exec keel serve "$T/d-1") >> d-1.log 2>&1 & PID[d-1]=$!; disown
began=$SECONDS run=0
while ((SECONDS < began + 75)); do
  sleep 1
  alive d-1 || end 2 "cannot tell: d-1 was killed for its memory"
  if is_current; then run=$((run + 1)); else run=0; fi
  ((run < 5)) || end 0 "It caught up after $((SECONDS - began - 4)) s."
done
grep 'ring=1 event="c[oa]' d-1.log
keel status | grep 'ring 1: d-1 is copying' && end 1 "BUG: d-1 has not caught up"
end 2 "cannot tell: d-1 is neither current nor copying"
