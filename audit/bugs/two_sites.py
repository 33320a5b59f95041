"""The Python half of two_sites.sh."""

import atexit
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


def start(command, **options):
    """Starts a process that ends with this one."""
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, **options)
    atexit.register(process.kill)
    return process


def mount(at, who="user", *options, address="keel://lab", program="keel"):
    process = start([program, "mount", address, at, *options], env=env(who), stderr=open("mount.log", "a"))
    for _ in range(600):
        if os.path.ismount(at):
            return process
        time.sleep(0.05)
    sys.exit(2)


def verdict(shows):
    sys.stdout.flush()
    atexit._run_exitfuncs()
    os._exit(11 if shows else 0)
