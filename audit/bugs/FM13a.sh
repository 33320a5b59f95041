#!/bin/bash
# marks: timing; needs: root /dev/fuse
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import fcntl, os, subprocess, threading, time
from two_sites import CONTROL, mount, sh, verdict
def ok(command, who="user"):
    code, out = sh(command, who); assert code == 0, (command, out); return out
mount("A"); mount("B", "bob"); ok("mkdir A/d; echo base > A/d/f; sync A; cp A/d/f f; echo una-edit >> f"); time.sleep(1.5)
ok("echo bob >> B/d/f; sync B"); time.sleep(3)
sh("true" if CONTROL else "grep -r TODO A"); ok("cp f A/d/f"); synced = sh("sync A"); kept = sh("grep -l bob A/d/*")
print("sync:", synced, os.listdir("A/d"), "notices:", sh("keel pending")); verdict(synced[0] == 0 and kept[0] != 0)
P
