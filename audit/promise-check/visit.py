#!/usr/bin/env python3
"""Records the users of load.py against a cluster that runs already, on one machine or many. check.py then judges OUT.

$KEEL_HOME must be an administrator's profile, as it is under `keel-lab up` and `keel-lab run ... --`. The faults come
from outside. It needs no root. The users and projects that it makes must be new to the cluster.
"""

import argparse
import os
import queue
import random
import shutil
import tempfile
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from load import REGISTERS, Load, make
from readback import read_back
from world import Record, World, each


@dataclass
class Desk:
    """A user's machine, which is this one. Its gateways listen on a loopback address of their own."""

    ip: str
    enter: list[str] = field(default_factory=list)
    shim: list[str] = field(default_factory=list)


class Visit(World):
    """A world whose servers are somebody else's."""

    def __init__(self, out: Path, scratch: Path, sites: list[str]) -> None:
        (out / "logs").mkdir(parents=True)
        self.out, self.scratch, self.sites, self.t0 = out, scratch, sites, time.time()
        self.record, self.admin = Record(out / "record.jsonl"), Path(os.environ["KEEL_HOME"])
        ip = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        self.desks: dict[str, Any] = {site: Desk(ip) for site in sites}
        (scratch / "made").mkdir()
        shutil.copy(self.admin / "founding.keel", scratch / "made")
        self.orders = queue.Queue()
        threading.Thread(target=self.spawner, daemon=True).start()

    def keel(self, profile: Path, *words: object, **more: Any) -> Any:
        key = self.admin / "administrator.key"  # The lab's.
        signed = ["--key", key] if words[0] == "admin" and key.exists() else []
        return super().keel(profile, *words, *signed, **more)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--sites", type=lambda text: text.split(","), required=True, help="three or more")
    parser.add_argument("--faults", type=int, default=1, help="f of the projects, whose home is the first site")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--audit-after", type=float, default=0, help="seconds from the start, when faults have ended")
    parser.add_argument("--beyond-f", action="store_true", help="no request before the audit is owed an answer")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        world = Visit(args.out.resolve(), Path(scratch), args.sites)
        world.note("run", scenario="disaster" if args.beyond_f else "visit", seed=args.seed)
        if args.beyond_f:
            world.note("beyond_f")
        projects = {name: (args.faults, args.sites[0]) for name in ("alpha", "secret", "brief")}
        load = Load(world, projects, args.seed, deletes=True, quota=True, more=True)
        load.start()
        time.sleep(args.seconds)
        load.stop()
        time.sleep(max(0, world.t0 + args.audit_after - time.time()))
        for user in load.users:
            each(user.settle, user.unsettled)
        # These show which ring has each file in the end.
        files = [(project, path) for project in projects for path in REGISTERS]
        each(lambda file: load.owner.put(file, make(file[0], 100), last=True), files)
        world.note("audit_begins")
        read_back(world, load, args.sites[-1])


if __name__ == "__main__":
    main()
