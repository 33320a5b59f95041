"""Gateways that are killed and paused, and an administrator who splits and moves the rings."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from harness import User, gateway

from .clients import BUCKETS

ORDER_TRIES = 5


class Gateway:
    """A gateway with its own copy of the profile, as on another machine, so it shares no floor with the others."""

    def __init__(self, user, folder, site):
        shutil.copytree(user.environment["KEEL_HOME"], folder)
        self.user, self.site = User(user.environment | {"KEEL_HOME": str(folder)}), site
        self.running = contextlib.ExitStack()
        self.restart()

    def restart(self):
        self.kill()
        (front,) = self.running.enter_context(gateway(self.user, "--site", self.site))
        self.url, self.pid = front.url, int(front.environment["GATEWAY_PID"])

    def kill(self):
        self.running.close()

    def pause(self, seconds):
        os.kill(self.pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(self.pid, signal.SIGCONT)


def harass(gateways, rng):
    time.sleep(rng.uniform(0.3, 1.5))
    victim = rng.choice(gateways)
    if rng.random() < 0.5:
        victim.restart()
    else:
        victim.pause(rng.uniform(0.1, 0.6))


def reshape(user, rng):
    """Splits each bucket between its keys, and moves every seat of the primary that leads their rings."""
    orders = [["split", "--at", f"{bucket}/{rng.choice('cjs')}"] for bucket in BUCKETS]
    orders.insert(rng.randrange(1, len(orders)), ["drain", "hamburg-primary"])
    for order in orders:
        time.sleep(rng.uniform(1, 3))
        for _ in range(ORDER_TRIES):
            command = ["keel", "admin", *order, "--yes"]
            done = subprocess.run(command, env=user.environment, capture_output=True, text=True, timeout=300)
            if done.returncode == 0 or "one half would have no keys" in done.stderr:
                break
        else:
            raise AssertionError(f"{order}: {done.stderr}")
