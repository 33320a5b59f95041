#!/bin/bash
# marks: timing slow
# A site with a secondary and no member is cut off, and the secondary crashes. With --control it is stopped by SIGTERM.
SERVERS="a-1 b-1 c-1 d-1" LATER="e-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
found; start $SERVERS; login a
mkdir e-1
echo "e-1 = { site = \"e\", address = \"$HOST:17100\", key = \"$(admin prepare "$T/e-1" --secondary 2> /dev/null)\" }" >> cluster.toml
admin add cluster.toml --yes > add.log 2>&1 && cp keel-servers/e-1/{founding.keel,server.toml} e-1 || { cat add.log; exit 2; }
start e-1
admin invite eve --site e --yes > /dev/null 2>&1 && KEEL_HOME=$T/eve keel login eve.invite > /dev/null 2>&1 || exit 2
export KEEL_HOME=$T/eve
keel project create p -f 1 --home a > /dev/null && echo protocol | keel cp - keel://p/notes > /dev/null || exit 2
read_it() { [ "$(keel --timeout 5 cat --max-stale 1h keel://p/notes 2> error)" = protocol ]; }

# The file never changes again, and the ring goes on certifying empty blocks.
for _ in $(seq 45); do read_it; sleep 1; done
stop $SERVERS # The site loses its link.
read_it || { cat error; echo "cannot tell: the secondary did not answer before its restart"; exit 2; }
sleep 30 # A secondary's checkpoints are at most 20 s apart.
if [ "$1" = --control ]; then
  signal TERM "${PID[e-1]}"; for _ in $(seq 200); do alive e-1 || break; sleep 0.1; done
fi
stop e-1; start e-1; sleep 7
if read_it || { sleep 15; read_it; }; then echo "OK: the site goes on reading after the restart"; exit 0; fi
cat error
alive e-1 || { echo "cannot tell: the secondary is not running"; exit 2; }
echo "BUG: 25 s after its restart, the secondary still gives its reader nothing, though no file has changed"
exit 1
