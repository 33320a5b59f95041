#!/usr/bin/env bash
# marks: timing; needs: root
# A stranger holds silent connections to a primary whose limit is 1,024 open files, and a user saves a file. The primary exits.
# --control makes no connections.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
trap 'kill $stranger 2>/dev/null; finish' EXIT
start() { for s; do prlimit --nofile=1024:1024 keel serve "$T/$s" >> "$s.log" 2>&1 & PID[$s]=$!; disown; done; }
found; start $SERVERS; login a
keel project create demo >/dev/null 2>&1 || exit 2
if [ "$1" != --control ]; then
  python3 - "$HOST" "${PORT[d-1]}" <<'PY' & stranger=$!
import resource, socket, sys, time
address, held = (sys.argv[1], int(sys.argv[2])), []
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
for _ in range(1100):
    held.append(socket.socket())
    held[-1].setblocking(False)
    held[-1].connect_ex(address)
open("ready", "w").close()
time.sleep(60)
PY
  for _ in $(seq 600); do [ -e ready ] || ! kill -0 $stranger 2>/dev/null && break; sleep 0.1; done
  [ -e ready ] || exit 2
  sleep 0.3
fi
echo "d-1 has $(find "/proc/${PID[d-1]}/fd" -mindepth 1 | wc -l) open files"
head -c 3M /dev/urandom > file; keel cp file keel://demo/file || exit 2
for _ in $(seq 12); do alive d-1 || break; sleep 1; done
alive d-1 && { echo "d-1 still runs"; exit 0; }
echo "d-1 has exited: $(grep '^keel:' d-1.log | sed "s#$T/##")"
grep -q '^keel:.*Too many open files' d-1.log && exit 1
exit 2
