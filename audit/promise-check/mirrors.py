"""An instrument writes to a folder that one `sync --watch` uploads, and another downloads. Both are killed at times."""

import os
import random
import subprocess
import time
from pathlib import Path

from load import SIZES, Load, User, about
from mounts import Job
from world import Record, each, now

FOLDER, GROWING, PATIENCE_S = "keel://scope/data", ["b.log", "x.log"], 60
RECORD = 1000  # Bytes.


def records(start: int, end: int) -> bytes:
    return b"".join((b"%09d\n" % n) * (RECORD // 10) for n in range(start, end))


def tree(folder: Path) -> dict[str, str]:
    """Without sync's own files."""
    try:
        return {it.name: about(it.read_bytes())["sha"] for it in folder.iterdir() if not it.name.startswith(".")}
    except FileNotFoundError:
        return tree(folder)


class Watch:
    def __init__(self, user: User, record: Record, uploads: bool) -> None:
        self.user, self.record, self.folder = user, record, user.home / "scope"
        self.ends = [self.folder, FOLDER] if uploads else [FOLDER, self.folder]
        self.log = user.world.out / f"watch-{user.name}.txt"
        self.folder.mkdir()

    def start(self) -> None:
        world, env = self.user.world, {**os.environ, "KEEL_HOME": str(self.user.profile)}
        words = [*world.desks[self.user.site].enter, "keel", "sync", "--watch", "--delete", "--every", "1s"]
        with open(self.log, "a") as log:
            self.said_from = log.tell()
            self.process = world.spawn([*words, *self.ends], env=env, stdout=subprocess.DEVNULL, stderr=log)

    def said(self) -> str:
        return str(self.log.read_bytes()[self.said_from :].decode(errors="replace"))

    def keep_running(self, kills: bool = False) -> None:
        """As the service does."""
        if (code := self.process.poll()) is not None or kills:
            self.process.kill()
            self.process.wait()
            self.record.add({"op": "watch_ends", "exit": code, "err": self.said()[-500:], "t0": now(), "t1": now()})
            self.start()


class Mirrors:
    def __init__(self, load: Load, record: Record) -> None:
        self.owner, self.record = load.owner, record
        faults, home = load.projects["alpha"]
        self.owner.insist("project", "create", "scope", "--faults", faults, "--home", home)
        self.owner.insist("project", "set", "scope", "--split-by-name", "yes")
        self.up, self.down = self.watches = Watch(load.users[1], record, True), Watch(load.users[2], record, False)
        for n in range(20):  # So that no round deletes most of the folder.
            (self.up.folder / f"old-{n}").write_bytes(os.urandom(50))
        self.logs = [open(self.up.folder / name, "ab", buffering=0) for name in GROWING]
        for watch in self.watches:
            watch.user.join(self.owner, "scope")
            watch.user.insist("sync", *watch.ends)
            watch.start()
        self.jobs: list[Job] = [(self.write, None), *((self.supervise, watch) for watch in self.watches)]

    def write(self, _: None, rng: random.Random) -> None:
        log = rng.choice(self.logs)
        log.write(records(log.tell() // RECORD, log.tell() // RECORD + rng.choice([1, 3, 60])))
        one, other = (self.up.folder / letter for letter in rng.sample("acfkpswz", 2))
        act = rng.choice(["write", "write", "remove", "move", "rest"])
        if act == "write":
            one.write_bytes(os.urandom(rng.choice(SIZES)))
        elif act == "remove":
            one.unlink(missing_ok=True)
        elif act == "move" and one.exists():
            one.rename(other)

    def supervise(self, watch: Watch, rng: random.Random) -> None:
        time.sleep(1)
        watch.keep_running(kills=rng.random() < 0.08)

    def finish(self) -> None:
        """The source is at rest, with its logs still open, and the servers answer."""
        t0 = now()
        while tree(self.up.folder) != tree(self.down.folder) and now() < t0 + PATIENCE_S:
            each(Watch.keep_running, self.watches)
            time.sleep(1)
        trees = {"source": tree(self.up.folder), "copy": tree(self.down.folder)}
        self.record.add({"op": "mirror", **trees, "said": self.up.said() + self.down.said(), "t0": t0, "t1": now()})
        for watch in self.watches:
            watch.process.kill()

    def audit(self, auditor: User) -> None:
        def read(version: tuple[str, int]) -> None:
            words = ["cat", "--version", version[1], f"{FOLDER}/{version[0]}"]
            line, data = auditor.run("grown", ("scope", version[0]), words, 3600, version=version[1])
            self.record.add({**line, "is_a_start": records(0, len(data) // RECORD + 1).startswith(data)})

        auditor.join(self.owner, "scope")
        each(read, [(name, it["version"]) for name in GROWING for it in auditor.insist("log", f"{FOLDER}/{name}")], 6)
