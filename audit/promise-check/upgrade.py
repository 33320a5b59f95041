#!/usr/bin/env python3
"""One run that begins on an earlier release, and is upgraded between power cuts. It needs root.

`KEEL_EARLIER=FOLDER upgrade.py SCENARIO SEED OUT`, with the options of run.py. The folder has that release's `keel` and
`keel-lab`. The scenario's rounds follow the upgrade, and check.py judges the whole record.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import json
import os
import time

import load as L
from eras import File, Line
from world import Server, each


class EarlierSite(L.Site):
    def latest(self, file: File) -> tuple[Line, Line | None]:
        line, _, said = self.call("get", file, "GET", "latest", outcome="failed")
        return line, json.loads(said) if line["status"] == 200 else None


def upgrade(it: run.Run, path: str) -> None:
    world, load = it.world, it.load
    world.note("beyond_f")
    each(Server.stop, world.servers)
    each(Server.cut_power, world.servers)
    load.stop()
    os.environ["PATH"] = path
    each(L.Gateway.start, load.gateways)
    for _ in range(3):  # While the folders are opened, and the rings raise their rules.
        each(Server.start, world.servers)
        time.sleep(it.rng.uniform(0, 2.5))
        each(Server.stop, cut := it.victims(it.rng.choice([2, 99]), it.rng))
        each(Server.cut_power, cut)
    each(Server.start, world.servers)
    world.note("upgraded")
    load.site, load.running = L.Site(load.users[1], 9003), True
    load.start()
    it.calm("upgraded")


def main() -> None:
    path = os.environ["PATH"]
    os.environ["PATH"] = os.environ["KEEL_EARLIER"] + os.pathsep + path
    args, scratch = run.prepare(["gentle", "harsh", "disaster"])
    L.Load.private = ["--private", "--recovery-key", scratch / "recovery.key"]
    it = run.Run(args, scratch)
    it.load.site.process.kill()
    it.load.site = EarlierSite(it.load.users[1], 9004)
    it.load.start()
    time.sleep(10)
    for project in [*it.load.buckets, *["capped"] * it.args.quota]:
        it.order("split", "--at", f"{project}/{it.rng.choice('ehmr')}")
    time.sleep(5)
    upgrade(it, path)
    it.allow_splits()
    run.play(it)


if __name__ == "__main__":
    main()
