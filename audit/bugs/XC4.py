#!/usr/bin/env python3
# marks: timing; needs: root
"""Counts the signals that reach a job under `keel run`, in a terminal. --control runs the same jobs without
`keel run`."""

import os
import pty
import signal
import subprocess
import sys
import tempfile
import time
import traceback

JOB = """
import os, signal, sys, time
wanted, got = {signal.SIGINT, signal.SIGTERM}, 0
signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
if "own-group" in sys.argv and os.getpgrp() != os.getpid():
    os.setpgid(0, 0)
open("ready", "w").close()
end = time.time() + 2
while time.time() < end:
    got += signal.sigtimedwait(wanted, 0) is not None
open("got", "w").write(str(got))
"""


def count(send, *words):
    command = ([] if "--control" in sys.argv else ["keel", "run", "--"]) + [sys.executable, "-c", JOB, *words]
    pid, terminal = pty.fork()
    if pid == 0:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        os.execvp(command[0], command)
    for _ in range(400):
        if os.path.exists("ready"):
            break
        time.sleep(0.05)
    time.sleep(0.3)
    send(pid, terminal)
    os.waitpid(pid, 0)
    got = int(open("got").read())
    os.close(terminal), os.remove("ready"), os.remove("got")
    return got


def inside():
    cases = {
        "Ctrl-C": count(lambda _, terminal: os.write(terminal, b"\x03")),
        "SIGINT to the process": count(lambda pid, _: os.kill(pid, signal.SIGINT)),
        "Ctrl-C, job in its own group": count(lambda _, terminal: os.write(terminal, b"\x03"), "own-group"),
        "SIGTERM to the group": max(count(lambda pid, _: os.killpg(pid, signal.SIGTERM)) for _ in range(3)),
    }
    print("signals that the job got, for one sent:", cases)
    return int(set(cases.values()) != {1})


def main():
    if "--inside" in sys.argv:
        return 40 + inside()
    with tempfile.TemporaryDirectory() as folder:
        command = ["keel", "demo", "--", sys.executable, "-u", os.path.abspath(__file__), "--inside", *sys.argv[1:]]
        return {40: 0, 41: 1}.get(subprocess.run(command, cwd=folder, timeout=170).returncode, 2)


try:
    code = main()
except Exception:
    traceback.print_exc()
    print("cannot tell")
    code = 2
sys.exit(code)
