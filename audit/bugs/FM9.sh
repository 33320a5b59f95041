#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# The quota refuses one large file. A program then renames a small file in another folder. In the control the large file fits.
sh("keel project set lab --quota 1MB --yes"); mount("A"); sh("mkdir A/notes; echo one > A/notes/f; sync A")
Path("A/big").write_bytes(os.urandom(2000 if CONTROL else 2_000_000)); time.sleep(1)
got = sh("sed -i s/one/two/ A/notes/f && sync A/notes"); print(got); verdict(got[0])
P
