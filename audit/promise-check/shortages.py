#!/usr/bin/env python3
"""A run of run.py, with a crowd that saves more than a ring may take, jobs, Python, `sync --watch`, a public gateway,
`--newest` and reads of the past. It needs root, and `libkeel_python.so` beside `keel`.

`shortages.py SCENARIO SEED OUT`, with the options of run.py but for `--ages` and `--desks`. What check.py cannot judge
is in `shortages.jsonl`, for check_shortages.py.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import random
import signal
import threading
import time

from archive import Archive, read_newest
from load import User, make
from mirrors import Mirrors
from outsiders import Outsiders
from scripts import Scripts
from world import Record, Server, each, sh

STRANDED_AFTER_S = 6


class Run(run.Run):
    def begin(self) -> None:
        load, record = self.load, Record(self.world.out / "shortages.jsonl")
        kinds = each(lambda kind: kind(load, record), [Scripts, Mirrors, Archive, Outsiders])
        self.scripts, self.mirrors, self.archive, _ = kinds
        self.cuts = ["crowd/8", "scope/data/m", "crowd/c"]
        self.allow_splits()
        load.start()
        for n, (job, who) in enumerate(job for kind in kinds for job in kind.jobs):
            rng = random.Random(f"{self.args.seed} shortage {n}")
            load.threads.append(threading.Thread(target=load.repeat, args=(job, who, rng), daemon=True))
            load.threads[-1].start()

    def split_words(self, rng: random.Random) -> list[str]:
        return ["split", "--at", self.cuts.pop(0)] if self.cuts and rng.random() < 0.6 else super().split_words(rng)

    def shortage(self) -> None:
        self.overload()
        self.strand()

    def overload(self) -> None:
        """The primaries' links carry a fraction of what is offered, and a member restarts meanwhile."""
        world = self.world
        world.note("beyond_f")
        each(lambda server: server.narrow(self.rng.choice([8, 16])), world.primaries)
        time.sleep(10)
        self.fault(self.rng.choice(["kill", "power", "pause"]), self.victims(1, self.rng), 3)
        time.sleep(3)
        for it in world.primaries:
            sh(f"tc qdisc del dev {it.link} root && tc -n {it.name} qdisc del dev wire root")
        world.note("fault", kind="overload", servers=[])
        self.owe_answers()
        self.calm("overload")

    def strand(self) -> None:
        """Every server stops, and one site's come back. A user there, who has been idle, is owed what they hold."""
        world, owner, file = self.world, self.load.owner, ("alpha", "a/witness")
        ring = owner.put(file, make("alpha", 900))["cert"]["ring"]
        members = next(it["members"] for it in self.look()[1]["rings"] if it["ring"] == ring)
        member = world.hosts[self.rng.choice(members)]
        idle = User(world, f"idle{world.record.count}", member.site).enrol()
        each(lambda project: idle.join(owner, project), ["alpha", "vault"])
        idle.get(file)
        self.archive.read_snapshot(idle, is_owed=True)
        latest = owner.put(file, make("alpha", 900))["version"]
        time.sleep(3)
        world.note("beyond_f")
        how = self.rng.choice(["kill", "power", "term"])
        each(lambda it: it.stop(signal.SIGTERM if how == "term" else signal.SIGKILL), world.servers)
        each(Server.cut_power, world.servers * (how == "power"))
        each(Server.start, [it for it in world.servers if it.site == member.site])
        while member.health()[0] is None:
            time.sleep(0.1)
        time.sleep(STRANDED_AFTER_S)
        idle.get(file, 3600, stranded=True)
        read_newest(idle, file, stranded=True, met=latest)
        rings = [it for it in self.status["rings"] if it["ring"] == self.archive.ring]
        self.archive.read_snapshot(idle, any(name.startswith(member.site) for name in rings[0]["members"]))
        each(Server.start, world.servers)
        world.note("fault", kind=f"stranded by {how}", servers=[])
        self.owe_answers()
        self.calm("stranded")

    def audit(self) -> None:
        self.mirrors.finish()
        super().audit()
        auditor = User(self.world, "last-auditor", self.rng.choice(self.world.sites), "audit").pin()
        each(lambda kind: kind.audit(auditor), [self.scripts, self.mirrors, self.archive])
        self.world.note("shortages_audited")


def main() -> None:
    it = Run(*run.prepare(["shortage", "harsh", "disaster"]))
    it.begin()
    run.play(it)


if __name__ == "__main__":
    main()
