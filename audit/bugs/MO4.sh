#!/bin/bash
# marks: timing
# A member that was paused while a file was saved and erased writes its bytes to disk when it wakes. --control kills it instead.
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
from two_sites import *
from children import Child
import signal
PAUSE = not CONTROL
member = Child(int(os.environ["SERVER_PIDS"].split()[3]), int(os.environ["SCRIPT_PID"]))
def must(command, who="user"):
    code, words = sh(command, who); assert code == 0, words
def holders(server, needle):
    found = []
    for root, _, names in os.walk(server):
        for name in names:
            try:
                if needle in open(f"{root}/{name}", "rb").read(): found.append(f"{root}/{name}")
            except OSError: pass
    return found
secret, live = os.urandom(1000), os.urandom(1000)
open("secret", "wb").write(secret); open("live", "wb").write(live)
must("echo w > w; keel cp w keel://lab/w"); time.sleep(1)
member.send_signal(signal.SIGSTOP if PAUSE else signal.SIGKILL); time.sleep(4)
must("keel cp secret keel://lab/z")
must("keel cp live keel://lab/z && keel rm --erase-version 1 keel://lab/z")
time.sleep(int(os.environ.get("WAIT", 2)))
assert not holders("d-1", secret)
if PAUSE: member.send_signal(signal.SIGCONT)
else: start(["keel", "serve", os.path.abspath("d-1")], stderr=subprocess.DEVNULL)
for _ in range(60):
    if holders("d-1", live): break
    time.sleep(1)
else: sys.exit(2)
time.sleep(5)
held = holders("d-1", secret); print("the erased bytes are in", held)
verdict(held)
P
