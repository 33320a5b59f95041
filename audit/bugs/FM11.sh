#!/bin/bash
# marks: timing; needs: root /dev/fuse sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import errno, fcntl, os, random, signal, sqlite3, subprocess, sys, threading, time
from pathlib import Path
from two_sites import CONTROL, env, mount, sh, verdict
# Two sites count under the idiom of flock(1), `(flock 9; ...) 9> lock`, and sync. In the control the lock file is opened with `9>>`.
mount("A"); sh("touch A/lock; echo 0 > A/n; sync A"); mount("B", "bob"); results = []
def work(at):
    for _ in range(15):
        results.append(sh(f"(flock 9 && n=$(cat {at}/n) && echo $((n+1)) > {at}/n) 9{'>>' if CONTROL else '>'} {at}/lock && sync {at}")); time.sleep(random.random() / 2)
threads = [threading.Thread(target=work, args=at) for at in "AB"]; [t.start() for t in threads]; [t.join() for t in threads]
failed = [text for code, text in results if code]
print(len(failed), "of 30 failed:", set(failed), "; the count is", sh("keel cat keel://lab/n")[1]); verdict(failed)
P
