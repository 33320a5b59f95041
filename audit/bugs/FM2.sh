#!/bin/bash
# marks: strict; needs: root /dev/fuse
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# A job's save loses its name. Another job then syncs the folder first. In the control none does.
mount("A"); sh("echo start > A/result; sync A")
with open("A/result", "a") as result:
    assert sh("echo theirs > t; keel cp t keel://lab/result", "bob")[0] == 0
    result.write("mine\n")
time.sleep(2)
if not CONTROL: print("the other job:", sh("sync A"))
synced, saved = sh("sync A"), sh("keel cat keel://lab/result")[1]
print("sync A:", synced, "; Keel's result:", repr(saved))
verdict(synced[0] == 0 and "mine" not in saved)
P
