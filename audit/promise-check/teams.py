#!/usr/bin/env python3
"""A run of run.py, with further users whose rights end, who lock files, and who save whole folders. It needs root and
/dev/fuse.

`teams.py SCENARIO SEED OUT`, with the options of run.py but for `--ages` and `--desks`. Their record is `teams.jsonl`,
for check_teams.py.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import random
import threading

from grants import Grants
from load import User
from lockers import Lockers
from passes import Passes
from world import Record, each

# None parts a folder that is saved in one step, or a drop box.
CUTS = ["papers/in/m", "ledger/m", "passes/k", "papers/in/", "passes/p", "papers/r", "ledger/c", "ledger/p"]


class Run(run.Run):
    def begin(self) -> None:
        load, record = self.load, Record(self.world.out / "teams.jsonl")
        self.teams = each(lambda kind: kind(load, record), [Grants, Lockers, Passes])
        self.cuts = self.rng.sample(CUTS, len(CUTS))
        self.allow_splits()
        load.start()
        for n, (job, who) in enumerate(job for team in self.teams for job in team.jobs):
            rng = random.Random(f"{self.args.seed} team {n}")
            load.threads.append(threading.Thread(target=load.repeat, args=(job, who, rng), daemon=True))
            load.threads[-1].start()
        for _ in range(3):
            self.order(*self.split_words(self.rng))

    def split_words(self, rng: random.Random) -> list[str]:
        return ["split", "--at", self.cuts.pop() if self.cuts else f"alpha/{rng.choice('cehmr')}"]

    def audit(self) -> None:
        each(lambda team: team.finish(), self.teams)
        super().audit()
        auditor = User(self.world, "last-auditor", self.rng.choice(self.world.sites), "audit").pin()
        each(lambda team: team.audit(auditor), self.teams)
        self.world.note("teams_audited")


def main() -> None:
    it = Run(*run.prepare(["gentle", "harsh", "disaster", "rolling"]))
    it.begin()
    run.play(it)


if __name__ == "__main__":
    main()
