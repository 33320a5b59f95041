#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
# shellcheck disable=SC1091,SC2086,SC2015,SC2046,SC2154,SC2153
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# Two sites each rename a new folder to "final". The quota refuses A's file for a while. In the control it has room.
assert sh(f"keel project set lab --quota {50 if CONTROL else 2}MB --yes")[0] == 0; mount("A"); mount("B", "bob")
def publish(site, size):
    os.mkdir(f"{site}/draft{site}"); Path(f"{site}/draft{site}/of{site}").write_bytes(os.urandom(size))
    try: os.rename(f"{site}/draft{site}", f"{site}/final"); return True
    except OSError as error: print(site, error); return False
won = [publish("A", 3_000_000), publish("B", 1000)]
assert sh("keel project set lab --quota 60MB --yes")[0] == 0
print("renames that succeeded:", won, "; syncs:", sh("sync A"), sh("sync B"), "; final:", sh("keel ls keel://lab/final/")); verdict(all(won))
P
