#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
# shellcheck disable=SC1091,SC2086,SC2015,SC2046,SC2154,SC2153
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# Two sites make one file. After B's is saved, A makes it private, locks it, writes and syncs. The control takes no lock.
mount("A"); mount("B", "bob")
a = os.open("A/secret", os.O_WRONLY | os.O_CREAT, 0o644)
assert sh("umask 022; touch B/secret && sync B/secret")[0] == 0
try:
    os.fchmod(a, 0o600)
    if not CONTROL: fcntl.flock(a, fcntl.LOCK_EX)
    os.write(a, b"password"); os.fsync(a); os.close(a); d = os.open("A", os.O_RDONLY); os.fsync(d); os.close(d)
except OSError as error: print("told:", error); verdict(False)
time.sleep(2); mode = os.stat("B/secret").st_mode & 0o777
print("every call succeeded; mode", oct(mode), sh("cat B/secret"), os.listdir("B"), "unmount:", sh("keel unmount A")); verdict(mode != 0o600)
P
