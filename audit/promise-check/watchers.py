"""Users follow the busy projects with `keel watch`, which is killed, and resumed from its last cursor at any site."""

import random

from load import Load, objects
from mounts import Job
from world import Record, each


class Watchers:
    def __init__(self, load: Load, record: Record) -> None:
        self.users, self.record = load.users, record
        self.cursors = {"alpha": "start", "secret": "start"}
        self.catch_up()
        self.jobs: list[Job] = [(self.watch, project) for project in self.cursors]

    def watch(self, project: str, rng: random.Random | None = None) -> None:
        """Without `rng` it catches up, and is not killed."""
        user, limit = (rng.choice(self.users), rng.uniform(0.1, rng.choice([1, 12]))) if rng else (self.users[0], None)
        words = ["watch", f"keel://{project}/", "--since", self.cursors[project], *["--once"] * (not rng)]
        line, out = user.run("watch", (project, ""), words, kill_after=limit)
        line.update(changes=[], complete=0, resets=0)
        for event in objects(out):
            if event["event"] == "cursor":
                self.cursors[project], line["complete"] = event["cursor"], len(line["changes"])
            elif event["event"] == "reset":
                line["resets"] += 1
            elif not event["path"].endswith("/"):  # The audit reads no folder's log.
                line["changes"].append([event["path"], event["version"], event["deleted"], event["request"][:16]])
        self.record.add(line)

    def catch_up(self) -> None:
        each(self.watch, self.cursors)
