#!/usr/bin/env python3
"""A run of run.py, with further users who mount, take snapshots, publish and watch. It needs root and /dev/fuse.

`features.py SCENARIO SEED OUT`, with the options of run.py. Their record is `features.jsonl`, for check_features.py.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import random
import threading

from load import User
from mounts import Mounts
from releases import Releases
from watchers import Watchers
from world import Record


class Run(run.Run):
    def begin(self) -> None:
        load, record = self.load, Record(self.world.out / "features.jsonl")
        self.mounts, self.releases = Mounts(load, record), Releases(load, record)
        self.watchers = Watchers(load, record)
        self.cuts = ["press/m", "desk/logs/c", "press/t"]
        self.allow_splits()
        load.start()
        for n, (job, who) in enumerate([*self.mounts.jobs, *self.releases.jobs, *self.watchers.jobs]):
            rng = random.Random(f"{self.args.seed} feature {n}")
            load.threads.append(threading.Thread(target=load.repeat, args=(job, who, rng), daemon=True))
            load.threads[-1].start()
        if self.args.scenario == "disaster":  # Which picks its own splits.
            self.order(*self.split_words(self.rng))

    def split_words(self, rng: random.Random) -> list[str]:
        return ["split", "--at", self.cuts.pop(0)] if self.cuts and rng.random() < 0.6 else super().split_words(rng)

    def audit(self) -> None:
        self.mounts.finish()
        super().audit()
        auditor = User(self.world, "last-auditor", self.rng.choice(self.world.sites), "audit").pin()
        self.mounts.audit(auditor)
        self.releases.audit(auditor)
        self.watchers.catch_up()
        self.world.note("features_audited")


def main() -> None:
    it = Run(*run.prepare(["gentle", "harsh", "disaster"]))
    it.begin()
    run.play(it)


if __name__ == "__main__":
    main()
