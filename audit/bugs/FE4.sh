#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
# shellcheck disable=SC1091,SC2086,SC2015,SC2046,SC2154,SC2153
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# A's save loses its name. The same program then commits to a database in WAL mode, and syncs the folder.
# In the control it closes the database first.
mount("A"); sh("mkdir A/d; echo 0 > A/d/f; sync A"); mount("B", "bob")
db = sqlite3.connect("A/d/db"); db.execute("pragma journal_mode=wal"); db.execute("create table t(x)"); db.commit(); db.close(); sh("sync A")
f = open("A/d/f", "r+"); print(sh("echo theirs > B/d/f; sync B/d/f"))
f.write("mine\n"); f.close()
for _ in range(200):
    if "conflict" in sh("keel ls keel://lab/d/")[1]: break
    time.sleep(0.2)
else: sys.exit(2)
time.sleep(1)
db = sqlite3.connect("A/d/db"); db.execute("insert into t values(1)"); db.commit()
if CONTROL: db.close()
try: os.fsync(os.open("A/d", os.O_RDONLY))
except OSError as error: print("fsync:", error); verdict(False)
kept = sh("keel cat keel://lab/d/f")[1]; print("fsync of the folder succeeded, and d/f has:", kept); verdict(kept != "mine")
P
