#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# Two sites run one job, 0.2 s apart. Each makes the folder if need be, and adds its line under a lock. In the control the folder exists.
mount("A"); sh("touch A/lock; sync A"); mount("B", "bob"); lost = 0
for n in range(4):
    if CONTROL: sh(f"mkdir A/out{n}; sync A"); time.sleep(1.2)
    codes = sh(f"for at in A B; do (mkdir -p $at/out{n} && flock $at/lock sh -c \"sleep 0.4; echo $at >> $at/out{n}/log\"; echo $?) & sleep 0.2; done; wait")[1].split()
    time.sleep(3); got = sh(f"keel cat keel://lab/out{n}/log")[1].split()
    print("exit codes", codes, "; the log has", got, os.listdir(f"A/out{n}")); lost += codes == ["0", "0"] and len(got) != 2
verdict(lost)
P
