"""Readers of the past and of the newest state, and users who try to change a snapshot."""

import os
import random
import re
import time
from datetime import UTC, datetime

from eras import Line
from load import REGISTERS, Load, User, about, make, number, objects, url
from mounts import Job
from world import Record, now

SNAPSHOT, KEPT = "keel://vault@paper/data", "keel://vault/data"
UNITS = {"s": 1, "m": 60, "h": 3600}


def read_newest(user: User, file: tuple[str, str], **more: object) -> Line:
    """It is judged as a fresh read, or as a plain one within the age that it tells."""
    landing, t0 = user.home / os.urandom(6).hex(), now()
    code, out, err = user.world.keel(user.profile, "--newest", "cp", url(file), landing, site=user.site)
    line: Line = {"op": "get", "via": "keel", "phase": "run", "user": user.name, "key": user.key, "site": user.site}
    line.update(project=file[0], path=file[1], t0=t0, t1=now(), exit=code, killed=False, err=err[-900:], **more)
    line.update(newest=True, stale=None, outcome="failed")
    if age := re.search("could be proved is (.*) old", err):
        line["stale"] = sum(int(n) * UNITS[unit] for n, unit in re.findall(r"(\d+)([smh])", age[1]))
    if code == 0:
        line.update(outcome="ok", version=objects(out)[-1]["version"], **about(landing.read_bytes()))
        landing.unlink()
    elif code == 3:
        line.update(outcome="absent", version=number("deleted by version", err) or 0)
    user.done(line)
    return line


class Archive:
    def __init__(self, load: Load, record: Record) -> None:
        self.load, self.record, owner = load, record, load.owner
        faults, home = load.projects["alpha"]
        owner.insist("project", "create", "vault", "--faults", faults, "--home", home)
        load.users[0].join(owner, "vault")
        self.data = make("vault", 900)
        (owner.home / "data").write_bytes(self.data)
        self.ring = owner.insist("cp", owner.home / "data", KEPT)[-1]["certificate"]["ring"]
        owner.insist("snapshot", "create", "keel://vault", "paper")
        owner.insist("rm", KEPT)
        self.began = now()
        self.jobs: list[Job] = [(self.newest, None), (self.newest, None), (self.past, None), (self.meddle, None)]

    def newest(self, _: None, rng: random.Random) -> None:
        read_newest(rng.choice(self.load.users), (rng.choice(self.load.buckets), rng.choice(REGISTERS)))

    def past(self, _: None, rng: random.Random) -> None:
        file, second = (rng.choice(self.load.buckets), rng.choice(REGISTERS)), int(rng.uniform(self.began, now()) - 5)
        words = ["cat", "--at", datetime.fromtimestamp(second, UTC).strftime("%Y-%m-%dT%H:%M:%SZ"), url(file)]
        line, data = rng.choice(self.load.users).run("past", file, words, moment=second + 1)
        self.record.add({**line, **about(data)})

    def meddle(self, _: None, rng: random.Random) -> None:
        owner, writer = self.load.owner, self.load.users[0]
        tries = [
            (writer, ["snapshot", "create", "keel://vault", "mine"]),
            (writer, ["snapshot", "rm", "--yes", "keel://vault", "paper"]),
            (owner, ["snapshot", "create", "keel://vault", "paper"]),
            (owner, ["rm", "--erase-version", "1", KEPT]),
            (owner, ["project", "rm", "--yes", "vault"]),
        ]
        user, words = rng.choice(tries)
        self.record.add(user.run("meddle", ("vault", ""), words, tried=words)[0])
        self.read_snapshot(writer)
        time.sleep(1)

    def read_snapshot(self, user: User, is_owed: bool = False) -> None:
        line, data = user.run("paper", ("vault", "data"), ["cat", SNAPSHOT], is_owed=is_owed)
        self.record.add({**line, "is_same": data == self.data})

    def audit(self, auditor: User) -> None:
        auditor.join(self.load.owner, "vault")
        self.read_snapshot(auditor, is_owed=True)
