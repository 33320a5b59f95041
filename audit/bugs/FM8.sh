#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# Readers that take a lock, in a read-only mount and in a --max-stale mount without a quorum. In the control they take none.
mount("A"); sh("touch A/lock; echo hi > A/f; sync A"); time.sleep(1)
mount("R", "bob", "--read-only"); mount("B", "user", "--max-stale", "1h"); sh("cat B/f")
first = sh("cat R/f" if CONTROL else "flock R/lock cat R/f"); time.sleep(2)
for pid in os.environ["SERVER_PIDS"].split()[1:]: os.kill(int(pid), 9)
second = sh("cat B/f" if CONTROL else "flock -s B/lock cat B/f")
print("read-only:", first, "; cut off:", second); verdict(first[0] or second[0])
P
