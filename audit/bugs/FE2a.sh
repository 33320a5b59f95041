#!/bin/bash
# marks: timing; needs: root sqlite3
# shellcheck disable=SC1091,SC2086,SC2015,SC2046,SC2154,SC2153
[ "$1" = --control ] && export CONTROL=1 || export CONTROL=
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
trap 'kill -9 $(cat "$T/pids" 2>/dev/null) 2>/dev/null; finish' EXIT
cannot() { echo "cannot tell: $*"; exit 2; }
found; start $SERVERS; sleep 3; login a; export SERVER_PIDS="${PID[a-1]} ${PID[b-1]} ${PID[c-1]} ${PID[d-1]}"
{ admin invite bob --yes && KEEL_HOME=$T/bob keel login bob.invite --site b && keel project create lab && keel share lab bob --right write; } > setup.log 2>&1 || cannot "$(tail -3 setup.log)"
cat > check.py <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
CONTROL = bool(os.environ["CONTROL"])
def env(who): return {**os.environ, "KEEL_HOME": os.path.abspath(who)}
def sh(command, who="user"):
    done = subprocess.run(["bash", "-c", command], env=env(who), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return done.returncode, done.stdout.strip()
def mount(at, who="user", *options, address="keel://lab", program="keel"):
    process = subprocess.Popen([program, "mount", address, at, *options], env=env(who), stdout=subprocess.DEVNULL, stderr=open("mount.log", "a"))
    print(process.pid, file=open("pids", "a"))
    for _ in range(600):
        if os.path.ismount(at): return process
        time.sleep(0.05)
    sys.exit(2)
def verdict(shows): sys.stdout.flush(); os._exit(11 if shows else 0)
# A job fills a new folder with 60% of the quota, and renames it. An unrelated file is renamed first, except in the control.
assert sh("keel project set lab --quota 5MB --yes")[0] == 0; mount("A")
sh("echo 1 > A/note; sync A"); os.mkdir("A/draft")
for n in range(6):
    with open(f"A/draft/{n}", "wb") as f:
        f.write(os.urandom(500_000))
if not CONTROL: os.rename("A/note", "A/note2")
try: os.rename("A/draft", "A/final"); error = None
except OSError as e: error = e
print("rename:", error, "; sync:", sh("sync A"), os.listdir("A")); verdict(error)
P
timeout -s KILL 200 python3 -u check.py; case $? in 0) exit 0;; 11) exit 1;; *) cannot "the check failed";; esac
