#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
# shellcheck disable=SC1091,SC2086,SC2015,SC2046,SC2154,SC2153
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# A job fills a new folder, locks one file of it, and renames the folder. The mount is killed as soon as another user sees the new name.
# The control takes no lock.
m = mount("A"); os.mkdir("A/draft")
for n in range(1500):
    with open(f"A/draft/{n}", "w") as f:
        if n == 1499 and not CONTROL: fcntl.flock(f, fcntl.LOCK_EX)
        f.write(str(n))
job = subprocess.Popen(["mv", "A/draft", "A/final"])
for _ in range(3000):
    if sh("keel stat keel://lab/final/", "bob")[0] == 0: break
m.kill(); m.wait(); job.wait()
print("unmount:", sh("keel unmount A")); time.sleep(2); mount("B", "bob")
state = {name: len(os.listdir("B/" + name)) for name in os.listdir("B")}; print(state); verdict(list(state.values()) != [1500])
P
