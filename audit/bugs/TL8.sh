#!/bin/bash
# marks: timing; needs: root /dev/fuse
# Una ends a `keel mv -r` with Ctrl-C. Bob then locks a file that is still in the folder.
# In the control she interrupts a `keel cp -r`.
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import fcntl, signal, subprocess, time
from two_sites import CONTROL, env, mount, sh, verdict
assert sh("mkdir up; for i in $(seq 8000); do echo $i > up/$i; done; echo z > up/z")[0] == 0
assert sh("keel cp -r up/ keel://lab/d/ && keel project create other")[0] == 0
mount("B", "bob")
command = ["keel", "cp" if CONTROL else "mv", "-r", "keel://lab/d", "keel://other/d"]
move = subprocess.Popen(command, env=env("user"), preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
while not CONTROL and move.poll() is None and sh("keel stat keel://other/d/1")[0] != 0:
    pass
time.sleep(0.3 if CONTROL else 0)
move.send_signal(signal.SIGINT); assert move.wait() != 0 or CONTROL
assert sh("keel stat keel://lab/d/z")[0] == 0
began = time.time()
with open("B/d/z") as file:
    fcntl.flock(file, fcntl.LOCK_EX)
waited = time.time() - began
print(f"after the command has ended, a lock in the folder waits for {waited:.0f} s")
verdict(waited > 30)
P
