#!/bin/bash
# marks: timing; needs: root
# A project is made private in the only way there is: it is removed, and created again with --private.
# A second machine that knew the old project then sends its next save to the servers in the clear. No server lies.
# The script looks for the text in the memory of the primaries that it started. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
node() { KEEL_HOME=$PWD/node keel "$@"; }      # the founder's second machine
fresh() { KEEL_HOME=$PWD/fresh keel "$@"; }    # a third, which never saw the old project
keel back-up-key me.key >/dev/null && node login --backup me.key >/dev/null && fresh login --backup me.key >/dev/null || exit 2
keel project create trial >/dev/null && node ls keel://trial || exit 2
keel project rm trial && keel project create trial --private >/dev/null || exit 2
holders() { python3 - "$1" "$KEEL_HOME"/../servers/*-primary <<'END'
import os, sys
for server in sys.argv[2:]:
    pid = open(server + "/server.pid").read().strip()
    memory, found = os.open(f"/proc/{pid}/mem", os.O_RDONLY), False
    for line in open(f"/proc/{pid}/maps"):
        span, rights = line.split()[:2]
        start, end = (int(it, 16) for it in span.split("-"))
        for at in range(start, min(end, start + (256 << 20)), 1 << 22) if rights.startswith("rw") else ():
            try: found = found or sys.argv[1].encode() in os.pread(memory, min(1 << 22, end - at), at)
            except OSError: pass
    if found: print(os.path.basename(server), end=" ")
END
}
yes CONTROL-patient-17-is-positive | head -1000 > a.txt
fresh cp a.txt keel://trial/ || exit 2
leaked=$(holders CONTROL-patient-17) && [ -z "$leaked" ] || { echo "cannot tell"; exit 2; }
echo "control: a machine that never knew the old project leaks nothing"

yes SECRET-patient-23-is-positive | head -1000 > b.txt
node cp b.txt keel://trial/; echo "the second machine's cp exited with $?"
leaked=$(holders SECRET-patient-23)
[ -z "$leaked" ] || { echo "BUG: the plain text has reached: $leaked"; exit 1; }
