#!/usr/bin/env python3
"""One run in which the sites go to the next release, back and forward again, and the level is then raised.

`levels.py SCENARIO SEED OUT --big`, as root, with the options of run.py. The earlier release is on the path, and
`KEEL_NEXT` is the folder of the next one's programs. Every user keeps the earlier release. A third of the sites lose
their power in place of each stop. The scenario's rounds follow at the new level, and check.py judges the whole record.
It prints the longest waits of a steady saver in each bucket, and fails if one of her saves does.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import os
import signal
import statistics
import threading
import time

import load as L
from world import each, now

NEXT = {"PATH": os.pathsep.join([os.environ["KEEL_NEXT"], os.environ["PATH"]])}


def take_turn(it: run.Run, waiting: list[str]) -> tuple[L.User, str]:
    """The operators of two sites ask at once, each from her own enrolled profile, until one is told yes."""
    asking = list(zip(it.load.users[2:], it.rng.sample(waiting, min(2, len(waiting))), strict=False))
    for _ in range(30):
        exits = each(lambda its: ok_to_stop(*its, "--hold", "10m"), asking)
        it.world.note("turn", exits=exits)
        if 0 in exits:
            operator, site = asking[exits.index(0)]
            return operator, site
        time.sleep(1)
    raise RuntimeError(f"none of {waiting} ever got its turn")


def ok_to_stop(operator: L.User, site: str, *words: str) -> int | None:
    code: int | None = operator.world.keel(operator.profile, "admin", "ok-to-stop", site, *words)[0]
    return code


def roll(it: run.Run, build: dict[str, str]) -> None:
    """As docs/run/upgrade.md says, each site in turn."""
    world, waiting = it.world, list(it.world.sites)
    while waiting:
        operator, site = take_turn(it, waiting)
        waiting.remove(site)
        servers = [server for server in world.servers if server.site == site]
        for server in servers:
            server.variables = build
        if len(waiting) % 3 == 1:
            world.note("fault_begins", kind="power", servers=[server.name for server in servers])
            each(lambda server: server.cut_power(), servers)
        else:
            each(lambda server: server.stop(signal.SIGTERM), servers)
        each(lambda server: server.start(), servers)
        it.calm(f"{site} restarted")
        ok_to_stop(operator, site, "--done")


def finish(it: run.Run) -> None:
    world = it.world
    _, out, _ = world.keel(world.admin, "admin", "upgrade", "finish", "--yes", variables=NEXT, must=True)
    if "user0" not in L.objects(out)[0]["old_clients"] or it.look()[1]["level"] != 4:
        raise RuntimeError(f"the level was not raised, or a user who is behind was not named: {out}")
    for server in world.spares:
        server.variables = NEXT
    it.calm("finished")


def keep_saving(gateway: L.Gateway, bucket: str, waits: list[float], failed: list[str], stop: threading.Event) -> None:
    while not stop.is_set():
        began = now()
        line = gateway.put((bucket, "pulse"), L.make(bucket, 100))
        waits.append(now() - began)
        if line["outcome"] != "ok":
            failed.append(f"{bucket}: {line['err']}")


def main() -> None:
    it = run.Run(*run.prepare(["gentle", "harsh", "disaster"]))
    it.allow_splits()
    it.load.start()
    it.calm("founded")
    stop = threading.Event()
    waits: dict[str, list[float]] = {bucket: [] for bucket in it.load.buckets}
    gateway = L.Gateway(it.load.users[0], 9004)
    failed: list[str] = []
    savers = [
        threading.Thread(target=keep_saving, args=(gateway, *its, failed, stop), daemon=True) for its in waits.items()
    ]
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
            print(
                f"{name}, {bucket}: {len(its)} saves, usually {usual:.2f} s, at most {max(its) - usual:.2f} s more",
                flush=True,
            )
            its.clear()
    stop.set()
    each(threading.Thread.join, savers)
    gateway.process.kill()
    if failed:
        raise RuntimeError(f"{len(failed)} saves failed during the upgrade: {failed[:3]}")
    run.play(it)


if __name__ == "__main__":
    main()
