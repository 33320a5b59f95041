#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# Two processes of one mount lock two records in opposite orders. In the control they use one order.
mount("A"); Path("A/records").write_text("ab"); sh("sync A")
code = """import fcntl,sys,time
f=open('A/records','r+')
try:
    for at in sys.argv[1]: fcntl.lockf(f,fcntl.LOCK_EX,1,int(at)); time.sleep(1)
except OSError as e: print(e)"""
jobs = [subprocess.Popen([sys.executable, "-c", code, order]) for order in ("01", "01" if CONTROL else "10")]
for _ in range(20):
    time.sleep(1); hung = [job for job in jobs if job.poll() is None]
    if not hung: break
print(len(hung), "processes hang"); [job.kill() for job in hung]; verdict(hung)
P
