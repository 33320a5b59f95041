#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# A locks a file while B renames its folder. B then asks for the lock. In the control A locks it first.
mount("A"); sh("for n in $(seq 0 59); do mkdir A/d$n; echo 1 > A/d$n/f; done; sync A"); mount("B", "bob")
delay, end = 0.03, time.time() + 150    # The delay homes in on the moment at which neither is first.
for n in range(3 if CONTROL else 60):
    if time.time() > end: break
    held = open(f"A/d{n}/f"); os.listdir(f"B/d{n}")
    if CONTROL: fcntl.flock(held, fcntl.LOCK_EX)
    move = subprocess.Popen(["mv", f"B/d{n}", f"B/e{n}"]); time.sleep(delay)
    try: fcntl.flock(held, fcntl.LOCK_EX)
    except OSError: move.wait(); delay *= 0.8; continue
    delay *= 1.5 if move.wait() else 0.8
    if move.wait() == 0 and sh(f"flock -n B/e{n}/f echo got")[1] == "got": print("both hold the lock in try", n); verdict(True)
verdict(False)
P
