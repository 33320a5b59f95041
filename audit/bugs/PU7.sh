#!/bin/bash
# marks: strict; needs: root /dev/fuse
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, time
from two_sites import CONTROL, mount, sh, verdict
# A program has a log open while another mount adds a line, and then locks it. In the control its own mount adds the line.
mount("A"); sh("echo head > A/log; sync A"); mount("B")
log = open("B/log", "a")
sh(f"flock {'B' if CONTROL else 'A'}/log -c 'echo line >> {'B' if CONTROL else 'A'}/log'; sync A B"); time.sleep(1)
try:
    fcntl.flock(log, fcntl.LOCK_EX); code = 0
except OSError as error:
    print(error); code = error.errno
log.close(); verdict(code == errno.ESTALE)
P
