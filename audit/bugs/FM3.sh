#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# Two sites append to a new log under its lock. In the control the empty log exists.
mount("A"); mount("B", "bob"); lost = 0
def append(path, line):
    while True:
        try:
            with open(path, "a") as log: fcntl.flock(log, fcntl.LOCK_EX); log.write(line); return
        except OSError as e: assert e.errno == errno.ESTALE, e
for n in range(10):
    if CONTROL: sh(f"touch A/log{n}; sync A"); time.sleep(1.2)
    threads = [threading.Thread(target=append, args=(f"{at}/log{n}", at + "\n")) for at in "AB"]
    [t.start() for t in threads]; [t.join() for t in threads]; time.sleep(.7)
    got = sh(f"keel cat keel://lab/log{n}")[1].split(); lost += len(got) != 2
print(lost, os.listdir("A")); verdict(lost)
P
