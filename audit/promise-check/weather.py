#!/usr/bin/env python3
"""Scripted cases of the features' promises. All play a round under each kind of fault in turn, and look again at what
their earlier rounds left. It needs root, /dev/fuse, and `libkeel_python.so` beside `keel`.

`weather.py seasons OUT [--big]`. With `--doctored`, each case spoils its own situation, and the exit code is 0 only if
every rule fails.
"""

import probes  # First, since it enters the private namespaces.

# isort: split

import time
import traceback
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial

import botocore.auth
from cases import Case, conclude
from cases_of_folders import Feed, Laptop, Mirror, Refused, Trees
from cases_of_programs import Cached, Programs, Public
from cases_of_releases import Cited, Pinned, Publisher
from edges import attack, healthy, project, rng
from load import User
from probes import DOCTORED, cluster, expect, keel, members, shaken
from scripts import install_package
from world import Server, each, now

CASES = [Trees, Refused, Laptop, Feed, Mirror, Pinned, Cited, Publisher, Programs, Public, Cached]
SITES = {"ann": "bergen", "bob": "seattle", "cy": "lisbon", "di": "miami"}

Round = Callable[[], object]


class Weather:
    def __init__(self) -> None:
        self.world = world = cluster(secondaries=["bergen", "seattle"])
        botocore.auth.get_current_datetime = lambda: datetime.fromtimestamp(now() + world.skipped, UTC)
        install_package(world.scratch / "packages")
        users = [User(world, name, site).enrol() for name, site in SITES.items()]
        self.members = members(project(users[0], "first"))
        self.cases: list[Case] = each(lambda kind: kind(users), CASES)

    def play(self, n: int) -> None:
        def one(case: Case) -> None:
            try:
                case.play(n)
            except Exception:
                expect("P31", False, f"{case.name} did not get through round {n}: {traceback.format_exc()}")

        each(one, self.cases)

    def calm(self, play: Round) -> None:
        play()

    def splits(self, play: Round) -> None:
        def split() -> None:
            cuts = [f"{case.name}/{cut}" for case in self.cases for cut in case.cuts]
            for cut in rng.sample(cuts, len(cuts)):
                expect("P82", keel(None, "admin", "split", "--at", cut)[0] == 0, f"a split at {cut}")

        each(lambda job: job(), [play, split])

    def liars(self, kind: str, play: Round) -> None:
        """Every secondary, and one member."""
        liars = [rng.choice(self.members), *(it for it in self.world.servers if not it.primary)]
        attack(self.world, liars, kind)
        play()
        attack(self.world, liars, None)

    def forgeries(self, play: Round) -> None:
        self.liars("lie", play)

    def replays(self, play: Round) -> None:
        self.liars("replay_old", play)

    def power_cuts(self, play: Round) -> None:
        shaken(rng.sample(self.members, len(self.members)), play)

    def collection(self, play: Round) -> None:
        """Hours pass, so that leases end and the collector runs. Then all lose power, and the caches their disks."""
        for _ in range(3):
            self.world.skip(3700)
            time.sleep(8)
        each(Server.stop, self.world.servers)
        each(lambda it: it.cut_power() if it.primary else it.wipe(), self.world.servers)
        each(Server.start, self.world.servers)
        healthy(self.world.servers)
        play()


def seasons() -> None:
    it = Weather()
    faults = [it.splits, it.forgeries, it.replays, it.power_cuts, it.collection]
    for n, season in enumerate([it.calm, *faults * (not DOCTORED)]):
        print(f"== round {n}: {season.__name__}", flush=True)
        season(partial(it.play, n))
        expect("P35", healthy(it.world.servers), f"every server is well after the {season.__name__}")
    conclude()


if __name__ == "__main__":
    probes.main(globals())
