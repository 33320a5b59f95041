#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# In WAL mode, A commits a row and closes, while B's `sqlite3 DB 'insert ...'` is waiting. In the control both use one mount.
mount("A"); [sh(f"sqlite3 A/db{n} 'pragma journal_mode=wal; create table t(n)'") for n in range(3)]; sh("sync A"); mount("B", "bob"); time.sleep(1); lost = 0
for n in range(3):
    db = sqlite3.connect(f"A/db{n}", isolation_level=None); db.execute("insert into t values('a1')")
    other = subprocess.Popen(["sqlite3", "-cmd", ".timeout 9000", f"{'A' if CONTROL else 'B'}/db{n}", "insert into t values('b')"])
    time.sleep(0.7); db.execute("insert into t values('a2')"); db.close()
    code = other.wait(); synced = sh("sync A B")[0]; time.sleep(2)
    rows = sh(f"sqlite3 -cmd '.timeout 9000' A/db{n} 'select n from t'"); assert rows[0] == 0, rows
    print(f"A committed a1 and a2; B exited with {code}, and sync with {synced}; the table has", rows[1].split())
    lost += not set(["a1", "a2", "b"][:2 if code else 3]) <= set(rows[1].split())
print(open("mount.log").read()); verdict(lost)
P
