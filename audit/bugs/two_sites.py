"""The Python half of two_sites.sh."""

import os
import subprocess
import sys
import time

CONTROL = bool(os.environ["CONTROL"])


def env(who):
    return {**os.environ, "KEEL_HOME": os.path.abspath(who)}


def sh(command, who="user"):
    done = subprocess.run(
        ["bash", "-c", command], env=env(who), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    return done.returncode, done.stdout.strip()


def mount(at, who="user", *options, address="keel://lab", program="keel"):
    process = subprocess.Popen(
        [program, "mount", address, at, *options],
        env=env(who),
        stdout=subprocess.DEVNULL,
        stderr=open("mount.log", "a"),
    )
    print(process.pid, file=open("pids", "a"))
    for _ in range(600):
        if os.path.ismount(at):
            return process
        time.sleep(0.05)
    sys.exit(2)


def verdict(shows):
    sys.stdout.flush()
    os._exit(11 if shows else 0)
