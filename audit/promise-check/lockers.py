"""Four sites mount one project, and take turns by `flock` and by SQLite's locks. The mounts are killed."""

import contextlib
import fcntl
import os
import random
import sqlite3
import time

from load import Load, User
from mounts import Job, Mount
from world import Host, Record, each, now

PROJECT, BOOKS, DATABASE = "ledger", ["b/book", "t/book"], "k/sums.db"
SLEEPERS_BOOK, ASLEEP_S = "w/book", 66


class Locker(Mount):
    project = PROJECT
    rival: User  # Who tries to move a book while it is locked.

    def take_turn(self, path: str, rng: random.Random) -> None:
        """Each holder writes a note in another folder, and then adds its name to the book."""
        with self.call("turn", path) as (line, top), open(top / path, "r+b", buffering=0) as book:
            fcntl.flock(book, fcntl.LOCK_EX)
            line["locked"] = now()
            line["entries"] = entries = book.read().decode(errors="replace").split()
            line["lacks"] = [it for it in entries[-3:] if it not in os.listdir(top / "n")]
            line["entry"] = entry = os.urandom(5).hex()
            self.linger(rng)
            (top / "n" / entry).write_bytes(os.urandom(rng.choice([10, 100_000])))
            book.write(f"{entry}\n".encode())
            line["written"] = True
            if rng.random() < 0.4 or path == SLEEPERS_BOOK:
                os.fsync(book)
                line["synced"] = now()
            if rng.random() < 0.1 and path != SLEEPERS_BOOK:
                words = ["mv", f"keel://{PROJECT}/{path}", f"keel://{PROJECT}/{path}-{entry}"]
                line["moved"] = self.rival.run("mv", (PROJECT, path), words)[0]["exit"]
            time.sleep(rng.choice([0, 0, 0.3, 2]))
            os.pread(book.fileno(), 1, 0)
            line["unlocked"] = now()
            fcntl.flock(book, fcntl.LOCK_UN)

    def linger(self, rng: random.Random) -> None:
        """Between reading the book and writing it."""

    def add_row(self, _: None, rng: random.Random) -> None:
        with self.call("row", DATABASE) as (line, top):
            line["entry"] = os.urandom(5).hex()
            try:
                address = f"file:{top / DATABASE}?mode=rw"
                with contextlib.closing(sqlite3.connect(address, 10, uri=True, isolation_level=None)) as database:
                    database.execute("begin immediate")
                    database.execute("insert into rows select count(*), ?, randomblob(900) from rows", [line["entry"]])
                    database.execute("commit")
                    line["committed"] = True
            except sqlite3.Error as error:
                line["error"] = error.sqlite_errorname
        time.sleep(rng.uniform(0, 2))

    def die(self, _: None, rng: random.Random) -> None:
        time.sleep(2)
        if rng.random() < 0.05:
            self.crash(rng)


class Sleeper(Locker):
    """Her machine is cut off while she has the lock, at first for so long that it lapses."""

    host: Host | None = None
    has_slept = False

    def machine(self) -> Host:
        self.host = self.host or Host(self.user.world, "laptop", self.user.site)
        return self.host

    def linger(self, rng: random.Random) -> None:
        world, laptop = self.user.world, self.machine()
        world.cut(
            "laptop", [pair for other in list(world.hosts.values()) for pair in ((laptop, other), (other, laptop))]
        )
        time.sleep(rng.uniform(0, 10) if self.has_slept else ASLEEP_S)
        world.cut("laptop", [])
        self.has_slept = True


class Lockers:
    def __init__(self, load: Load, record: Record) -> None:
        self.owner, self.record = load.owner, record
        faults, home = load.projects["alpha"]
        self.owner.insist("project", "create", PROJECT, "--faults", faults, "--home", home)
        self.owner.insist("project", "set", PROJECT, "--split-by-name", "yes")
        for path in [*BOOKS, SLEEPERS_BOOK, DATABASE, "n/first"]:
            (local := self.owner.home / PROJECT / path).parent.mkdir(parents=True, exist_ok=True)
            local.touch()
        with contextlib.closing(sqlite3.connect(self.owner.home / PROJECT / DATABASE)) as database:
            database.execute("create table rows (n, entry, padding)")
        self.owner.insist("sync", self.owner.home / PROJECT, f"keel://{PROJECT}")
        each(lambda user: user.join(self.owner, PROJECT), load.users, 1)
        self.mounts = each(lambda user: Locker(user, record, is_fresh=False, loses_journals=False), load.users[:3])
        self.jobs: list[Job] = [(mount.take_turn, path) for mount in self.mounts for path in BOOKS]
        for mount in self.mounts:
            mount.rival = self.owner
            self.jobs += [(mount.add_row, None), (mount.die, None)]
        self.mounts.append(Sleeper(load.users[3], record, is_fresh=False, loses_journals=False))
        self.jobs += [(mount.take_turn, SLEEPERS_BOOK) for mount in self.mounts[-2:]]

    def finish(self) -> None:
        each(Mount.finish, self.mounts)

    def audit(self, auditor: User) -> None:
        auditor.join(self.owner, PROJECT)
        auditor.insist("cp", "-r", f"keel://{PROJECT}/", folder := auditor.home / PROJECT)
        books = {str(it.relative_to(folder)): it.read_text(errors="replace").split() for it in folder.glob("*/book*")}
        with contextlib.closing(sqlite3.connect(folder / DATABASE)) as database:
            soundness = database.execute("pragma integrity_check").fetchone()[0]
            rows = database.execute("select n, entry from rows").fetchall()
        copies = [str(it.relative_to(folder)) for it in folder.rglob("*.conflict-*")]
        line = {"op": "ledger", "books": books, "soundness": soundness, "rows": rows, "copies": copies}
        self.record.add({**line, "t0": now(), "t1": now()})
