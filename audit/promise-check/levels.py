#!/usr/bin/env python3
"""One run in which the sites go to the made-up next level, back and forward again, and the level is then raised. It needs root.

`levels.py SCENARIO SEED OUT --big`, with the options of run.py. Every user keeps the earlier build. The scenario's rounds
follow at the new level, and check.py judges the whole record. It prints the longest waits of a steady saver in each bucket.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import signal
import statistics
import threading
import time

import load as L
from world import each, now

NEXT = {"KEEL_MADE_UP_LEVEL": "rehearse"}


def roll(it: run.Run, build: dict[str, str]) -> None:
    """As docs/run/upgrade.md says, each site in turn."""
    world = it.world
    for site in it.rng.sample(world.sites, len(world.sites)):
        if not it.order("ok-to-stop", site, "--hold", "10m", tries=30):
            raise RuntimeError(f"{site} never got its turn")
        servers = [server for server in world.servers if server.site == site]
        for server in servers:
            server.variables = build
        each(lambda server: server.stop(signal.SIGTERM), servers)
        each(lambda server: server.start(), servers)
        it.calm(f"{site} restarted")
        it.order("ok-to-stop", site, "--done")


def finish(it: run.Run) -> None:
    world = it.world
    _, out, _ = world.keel(world.admin, "admin", "upgrade", "finish", "--yes", variables=NEXT, must=True)
    if "user0" not in L.objects(out)[0]["old_clients"] or it.look()[1]["level"] != 4:
        raise RuntimeError(f"the level was not raised, or a user who is behind was not named: {out}")
    for server in world.spares:
        server.variables = NEXT
    it.calm("finished")


def keep_saving(gateway: L.Gateway, bucket: str, waits: list[float], stop: threading.Event) -> None:
    while not stop.is_set():
        began = now()
        gateway.put((bucket, "pulse"), L.make(bucket, 100))
        waits.append(now() - began)


def main() -> None:
    it = run.Run(*run.prepare(["gentle", "harsh", "disaster"]))
    it.allow_splits()
    it.load.start()
    it.calm("founded")
    stop = threading.Event()
    waits: dict[str, list[float]] = {bucket: [] for bucket in it.load.buckets}
    gateway = L.Gateway(it.load.users[0], 9004)
    savers = [threading.Thread(target=keep_saving, args=(gateway, *its, stop), daemon=True) for its in waits.items()]
    each(threading.Thread.start, savers)
    steps = {
        "calm": lambda: time.sleep(20),
        "forward": lambda: roll(it, NEXT),
        "back": lambda: roll(it, {}),
        "forward again": lambda: roll(it, NEXT),
        "finish": lambda: finish(it),
    }
    for name, step in steps.items():
        step()
        for bucket, its in waits.items():
            usual = statistics.median(its)
            print(f"{name}, {bucket}: {len(its)} saves, usually {usual:.2f} s, at most {max(its) - usual:.2f} s more", flush=True)
            its.clear()
    stop.set()
    each(threading.Thread.join, savers)
    gateway.process.kill()
    run.play(it)


if __name__ == "__main__":
    main()
