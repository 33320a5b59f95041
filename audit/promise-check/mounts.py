"""Three sites mount one project, append to the same logs, and race for locks and work items. The mounts are killed."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from eras import Line
from load import Load, User
from world import Host, Record, each, now

Job = tuple[Callable[[Any, random.Random], object], object]

# Each log begins with bytes that never change: none, a few chunks, and enough that a mount sends only the end.
SIZES = {"a": 0, "b": 0, "d": 200_000, "e": 9 << 20}
HEADS = {name: random.Random(name).randbytes(size) for name, size in SIZES.items()}
ENTRY = 64  # Bytes. An entry never spans two pages, so the kernel never divides its write.
ITEMS, TURN_S = 200, 2


def entries(path: str, data: bytes) -> list[str]:
    head = HEADS[Path(path).name[0]]
    if not data.startswith(head) or len(data) % ENTRY:
        return ["damaged"]
    return [data[at : at + ENTRY].decode(errors="replace").rstrip() for at in range(len(head), len(data), ENTRY)]


class Mount:
    project = "desk"

    def __init__(self, user: User, record: Record, is_fresh: bool, loses_journals: bool) -> None:
        self.user, self.record, self.is_fresh, self.loses_journals = user, record, is_fresh, loses_journals
        self.folder, self.journal = user.home / "mounted", 0
        self.tops: list[int] = []
        self.start()

    def machine(self) -> Host:
        desk: Host = self.user.world.desks[self.user.site]
        return desk

    def start(self) -> None:
        user, world = self.user, self.user.world
        words = [*self.machine().enter, "keel", "mount", *["--fresh"] * self.is_fresh, f"keel://{self.project}"]
        env, until = {**os.environ, "KEEL_HOME": str(user.profile)}, now() + 300
        while (began := now()) < until:
            with open(world.out / "logs" / f"gateway-mount-{user.name}.log", "a") as log:
                self.process = world.spawn([*words, self.folder], env=env, stdout=log, stderr=subprocess.STDOUT)
            while self.process.poll() is None:
                with contextlib.suppress(OSError):
                    os.statvfs(self.folder)  # Fails on what a killed mount has left.
                    if self.folder.is_mount():
                        # Programs go through this descriptor, so that none writes in the bare folder between mounts.
                        self.tops.append(os.open(self.folder, os.O_PATH))
                        self.life = {"top": self.tops[-1], "mounted": began, "journal": self.journal}
                        return
                time.sleep(0.05)
            self.note_end(expected=5)
            time.sleep(0.5)
        raise RuntimeError(f"{user.name} cannot mount")

    def note_end(self, expected: int) -> None:
        if (code := self.process.wait()) != expected:
            self.user.world.note("died", server=f"{self.user.name}'s mount", code=code, excused=False, log="")

    def crash(self, rng: random.Random) -> None:
        self.process.kill()
        self.note_end(expected=-9)
        with self.call("kill", "") as (line, _):
            line["loses_journal"] = self.loses_journals and rng.random() < 0.7
        if line["loses_journal"]:
            shutil.rmtree(self.user.profile / "mounts")
            self.journal += 1
        self.start()

    @contextlib.contextmanager
    def call(self, op: str, path: str) -> Iterator[tuple[Line, Path]]:
        line: Line = {"op": op, "user": self.user.name, "fresh": self.is_fresh, "path": path, **self.life, "t0": now()}
        try:
            yield line, Path(f"/proc/self/fd/{line['top']}")
        except OSError as error:
            line["error"] = errno.errorcode[error.errno or errno.EIO]
        self.record.add({**line, "t1": now()})

    def use_log(self, name: str, rng: random.Random) -> None:
        path = f"logs/{name}.log"
        time.sleep(rng.uniform(0, SIZES[name] / 2e6))
        with self.call("read", path) as (line, top):
            line["entries"] = entries(path, (top / path).read_bytes())
        if rng.random() < 0.3:
            with self.call("append", path) as (line, top):
                line["entry"] = os.urandom(5).hex()
                with open(os.open(top / path, os.O_WRONLY | os.O_APPEND), "wb", buffering=0) as file:
                    line["written"] = file.write(line["entry"].ljust(ENTRY).encode()) == ENTRY
                    if rng.random() < 0.6:
                        os.fsync(file)
                        line["synced"] = True
            if name == "a" and rng.random() < 0.25:  # Straight after a write, and amid the other logs' calls.
                self.crash(rng)

    def race(self, _: None, rng: random.Random) -> None:
        time.sleep(TURN_S - now() % TURN_S)
        turn = int(now() / TURN_S) % ITEMS
        with self.call("claim", f"locks/{turn}") as (line, top):
            line["to"] = line["path"]
            (top / line["to"]).touch(exist_ok=False)
        with self.call("claim", f"work/{turn}") as (line, top):
            line["to"] = f"work/{turn}.{self.user.name}"
            (top / line["path"]).rename(top / line["to"])

    def finish(self) -> None:
        for top in self.tops:
            os.close(top)
        if not self.is_fresh:  # `keel unmount` then saves what is left.
            self.process.kill()
            self.note_end(expected=-9)
        self.record.add(self.user.run("unmount", (self.project, ""), ["unmount", self.folder])[0])


class Mounts:
    def __init__(self, load: Load, record: Record) -> None:
        self.owner, self.record = load.owner, record
        faults, home = load.projects["alpha"]
        self.owner.insist("project", "create", "desk", "--faults", faults, "--home", home)
        self.owner.insist("project", "set", "desk", "--split-by-name", "yes")
        files = {f"logs/{name}.log": head for name, head in HEADS.items()}
        for path, data in {**files, "locks/none": b"", **{f"work/{n}": b"" for n in range(ITEMS)}}.items():
            (local := self.owner.home / "desk" / path).parent.mkdir(parents=True, exist_ok=True)
            local.write_bytes(data)
        self.owner.insist("sync", self.owner.home / "desk", "keel://desk")
        record.add({"op": "desk", "logs": list(files), "items": ITEMS, "t0": now(), "t1": now()})
        each(lambda user: user.join(self.owner, "desk"), load.users[:3], 1)
        self.mounts = each(lambda n: Mount(load.users[n], record, is_fresh=n == 2, loses_journals=n == 0), range(3))
        self.jobs: list[Job] = [(mount.use_log, name) for mount in self.mounts for name in HEADS]
        self.jobs += [(mount.race, None) for mount in self.mounts]

    def finish(self) -> None:
        each(Mount.finish, self.mounts)

    def audit(self, auditor: User) -> None:
        def read(version: tuple[str, int]) -> None:
            path, number = version
            words = ["cat", "--version", number, f"keel://desk/{path}"]
            line, data = auditor.run("kept", ("desk", path), words, 3600, version=number)
            self.record.add({**line, "entries": entries(path, data)})

        auditor.join(self.owner, "desk")
        names = {it["path"]: it["version"] for it in auditor.insist("ls", "-r", "keel://desk/") if "version" in it}
        self.record.add({"op": "names", "names": list(names), "t0": now(), "t1": now()})
        versions = [it for it in names.items() if ".conflict-" in it[0] and it[0].startswith("logs/")]
        for path in (f"logs/{name}.log" for name in HEADS):
            versions += [(path, it["version"]) for it in auditor.insist("log", f"keel://desk/{path}")]
        each(read, versions, 8)
