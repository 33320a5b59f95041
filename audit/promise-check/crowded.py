#!/usr/bin/env python3
"""A run of run.py on a state that is larger than the primaries' memory, beside a heavy user. It needs root.

`crowded.py SCENARIO SEED OUT`, with the options of run.py. The project `old` has FILES files, and the home of `alpha`.
In the scenario `overload`, its user offers far more than the narrowed links carry, and all others are still owed
answers. check.py judges the record.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import os
import random
import subprocess
import threading

from load import User
from world import each, now, sh

FILES, MEMORY = 300_000, 128 << 20


class Run(run.Run):
    settings = f"{run.Run.settings}\nmemory_bytes = {MEMORY}"

    def prefill(self, home: str) -> None:
        world = self.world
        self.heavy = User(world, "heavy", home).enrol()
        self.heavy.insist("project", "create", "old", "--faults", self.f, "--home", home)
        self.use("fill", 1, 600)
        self.heavy.insist("project", "set", "old", "--split-by-name", "yes")
        sizes = [sum(path.stat().st_blocks * 512 for path in it.data.rglob("*")) for it in world.primaries]
        peak_kb = max(it.peak_kb for it in world.primaries)
        world.note("filled", memory_bytes=MEMORY, largest_disk=max(sizes), peak_kb=peak_kb)

    def use(self, operation: str, rate: int, seconds: float) -> None:
        """The lab's load, which checks its own answers."""
        words = ["keel-lab", "aged", "load", operation, "old", "--files", FILES, "--rate", rate, "--seconds", seconds]
        env, t0 = {**os.environ, "KEEL_HOME": str(self.heavy.profile)}, now()
        enter = self.world.desks[self.heavy.site].enter
        done = subprocess.run([*enter, *map(str, words)], env=env, capture_output=True, text=True)
        line = {"op": "heavy", "operation": operation, "rate": rate, "code": done.returncode, "t0": t0, "t1": now()}
        self.world.record.add({**line, "said": done.stdout, "err": done.stderr[-900:]})

    def keep_reading(self, _: None, rng: random.Random) -> None:
        self.use("read-past", 200, 10)

    def overload(self) -> None:
        world = self.world
        each(lambda server: server.narrow(20), world.primaries)
        kind, victims, t0 = self.rng.choice(["kill", "power", "pause", "cut"]), self.victims(self.f, self.rng), now()
        (fault := threading.Timer(8, self.fault, (kind, victims, 5))).start()
        self.use("save", 6000, 20)
        fault.join()
        for it in world.primaries:
            sh(f"tc qdisc del dev {it.link} root && tc -n {it.name} qdisc del dev wire root")
        world.record.add({"op": "fault", "kind": "overload", "servers": [], "t0": t0, "t1": now()})
        self.calm("overload")

    def audit(self) -> None:
        super().audit()
        self.world.note("recount", saved_files=FILES, files=self.heavy.insist("du", "keel://old/")[-1]["files"])


def main() -> None:
    it = Run(*run.prepare(["gentle", "harsh", "disaster", "rewipe", "overload"]))
    it.allow_splits()
    it.load.start()
    it.load.threads.append(threading.Thread(target=it.load.repeat, args=(it.keep_reading, None, it.rng), daemon=True))
    it.load.threads[-1].start()
    run.play(it)


if __name__ == "__main__":
    main()
