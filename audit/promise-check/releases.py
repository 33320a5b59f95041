"""In a project that keeps one old version, two users publish one folder, one saves files, and the owner takes
snapshots. Some of those commands are killed. Everyone reads."""

import os
import random
import shutil
import time

from eras import Line
from load import Load, User, objects
from mounts import Job
from world import Record, each

LABEL = 10  # Characters.


def content(label: str, path: str) -> bytes:
    """It begins with its label, from which a reader can tell all the rest."""
    rng = random.Random(label + path)
    return label.encode() + rng.randbytes(rng.choice([30, 30, 900, 900, 5000, 100_000]))


def label_of(data: bytes, path: str) -> str:
    label = data[:LABEL].decode(errors="replace")
    return label if data == content(label, path) else "damaged"


def new_label() -> str:
    return os.urandom(LABEL // 2).hex()


class Releases:
    def __init__(self, load: Load, record: Record) -> None:
        self.owner, self.users, self.record = load.owner, load.users, record
        self.snapshots: list[str] = []
        faults, home = load.projects["secret"]
        self.owner.insist("project", "create", "press", "--faults", faults, "--home", home)
        self.owner.insist("project", "set", "press", "--split-by-name", "yes", "--keep-versions", 1)
        each(lambda user: user.join(self.owner, "press"), self.users, 1)
        self.save(self.owner, random.Random(load.seed))
        self.jobs: list[Job] = [(self.publish, user) for user in self.users[:2]]
        self.jobs += [(self.save, self.users[2]), (self.take, self.owner), (self.look, None), (self.look, None)]

    def save(self, user: User, rng: random.Random) -> None:
        path, label = f"{rng.choice('aksz')}/n", new_label()
        words = ["cp", "-", f"keel://press/{path}"]
        self.record.add(user.run("save", ("press", path), words, content=content(label, path), tree={path: label})[0])

    def publish(self, user: User, rng: random.Random) -> None:
        label = new_label()
        tree = {f"release/{n % 3}/{n}": label for n in rng.sample(range(16), 10)}
        for path in tree:
            (local := user.home / label / path).parent.mkdir(parents=True, exist_ok=True)
            local.write_bytes(content(label, path))
        words = ["publish", "--yes", user.home / label / "release", "keel://press/release"]
        limit = rng.choice([None, rng.uniform(0.2, 1.5)])
        self.record.add(user.run("publish", ("press", "release/"), words, kill_after=limit, tree=tree)[0])
        shutil.rmtree(user.home / label)
        time.sleep(rng.uniform(0, 3))

    def take(self, user: User, rng: random.Random) -> None:
        name, limit = f"s{new_label()}", rng.choice([None, None, None, rng.uniform(0.1, 1)])
        words = ["snapshot", "create", "keel://press", name]
        line, out = user.run("snapshot", ("press", ""), words, kill_after=limit, snapshot=name)
        self.record.add({**line, "one_instant": line["exit"] == 0 and objects(out)[-1]["one_instant"]})
        self.snapshots.append(name)
        self.fetch(rng.choice(self.users), name)
        time.sleep(rng.uniform(0, 3))

    def look(self, _: None, rng: random.Random) -> None:
        self.fetch(
            rng.choice(self.users), rng.choice(self.snapshots) if self.snapshots and rng.random() < 0.5 else None
        )

    def fetch(self, user: User, snapshot: str | None) -> None:
        folder, address = user.home / new_label(), f"keel://press@{snapshot}/" if snapshot else "keel://press/"
        line: Line = user.run("fetch", ("press", ""), ["cp", "-r", address, folder], snapshot=snapshot)[0]
        if line["exit"] == 0:
            files = {str(file.relative_to(folder)): file for file in folder.rglob("*") if file.is_file()}
            line["tree"] = {path: label_of(file.read_bytes(), path) for path, file in files.items()}
        self.record.add(line)
        shutil.rmtree(folder, ignore_errors=True)

    def audit(self, auditor: User) -> None:
        auditor.join(self.owner, "press")
        each(lambda snapshot: self.fetch(auditor, snapshot), [None, *self.snapshots], 6)
