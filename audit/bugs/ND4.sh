#!/bin/bash
# marks: timing; needs: root /dev/fuse
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import sys, time
from two_sites import CONTROL, mount, sh, verdict
# The quota refuses a file, which is then made small. In the control no other file is closed in between.
sh("keel project set lab --quota 5MB --yes"); mount("A"); sh("head -c 20000000 /dev/urandom > A/big")
if not CONTROL: sh("echo hi > A/other")
time.sleep(2)
if sh("sync A/big")[0] == 0: sys.exit(2)
sh("echo small > A/big; echo work > A/later"); time.sleep(2)
got = sh("timeout 60 sync A"); print(got); verdict(got[0])
P
