#!/bin/bash
# marks: strict; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# A holds a file's lock. B renames its folder, and asks for the lock. In the control B renames nothing.
mount("A"); sh("mkdir A/d; echo 1 > A/d/f; sync A"); mount("B", "bob")
held = open("A/d/f"); fcntl.flock(held, fcntl.LOCK_EX)
got = sh("flock -n B/d/f echo got" if CONTROL else "mv B/d B/e && flock -n B/e/f echo got"); print(got); verdict(got[1] == "got")
P
