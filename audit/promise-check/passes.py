"""Whole folders are saved again and again by `sync` and by racing `cp -r`, some of which are killed. Others read them.

A file's size and bytes both tell which pass saved it.
"""

import itertools
import random
import shutil

from load import Load, User, objects
from mounts import Job
from world import Record, each, now

PROJECT = "passes"
# The sizes of pass 0. The folder for `sync` has more files than one update can change.
FOLDERS = {"k": [10] * 296 + [70_000] * 3 + [1_200_000], "r": [10] * 8 + [70_000, 300_000]}


def content(folder: str, n: int, number: int) -> bytes:
    return random.Random(f"{folder} {n} {number}").randbytes(FOLDERS[folder][n] + number)


def numbers(folder: str, said: list[dict[str, str]]) -> list[int]:
    """The pass of each version that `ls` or `log` printed."""
    files = (it for it in said if it.get("kind") == "file")
    return [int(it["size"]) - FOLDERS[folder][int(it["path"].rpartition("/")[2])] for it in files]


class Passes:
    def __init__(self, load: Load, record: Record) -> None:
        self.owner, self.record, self.count, users = load.owner, record, itertools.count(1), load.users
        faults, home = load.projects["alpha"]
        self.owner.insist("project", "create", PROJECT, "--faults", faults, "--home", home)
        self.owner.insist("project", "set", PROJECT, "--split-by-name", "yes")
        each(lambda user: user.join(self.owner, PROJECT), users, 1)
        self.jobs: list[Job] = [(self.save, it) for it in [(users[0], "k"), (users[1], "r"), (users[2], "r")]]
        self.jobs += [(self.read, users[2]), (self.read, users[3])]
        self.sync = ["sync"]

    def save(self, how: tuple[User, str], rng: random.Random) -> None:
        (user, folder), number = how, next(self.count)
        (local := user.home / f"pass-{folder}").mkdir(exist_ok=True)
        for n in range(len(FOLDERS[folder])):
            (local / str(n)).write_bytes(content(folder, n, number))
        words = [*(self.sync if folder == "k" else ["cp", "-r"]), local, f"keel://{PROJECT}/{folder}"]
        kill_after = rng.uniform(0.2, 2.5) if rng.random() < 0.3 else None
        line, _ = user.run("pass", (PROJECT, folder), words, kill_after=kill_after, number=number, how=words[0])
        if folder == "k":
            self.sync = ["sync", "--force"] if line["exit"] == 4 else ["sync"]
        self.record.add(line)

    def read(self, user: User, rng: random.Random) -> None:
        folder, stale, local = rng.choice(list(FOLDERS)), rng.choice([None, 3600]), user.home / "fetched"
        address, fetches = f"keel://{PROJECT}/{folder}/", rng.random() < 0.25
        words = ["cp", "-r", address, local] if fetches else ["ls", "-r", address]
        line, out = user.run("look", (PROJECT, folder), words, stale, files=len(FOLDERS[folder]), is_true=True)
        shown = [] if fetches else numbers(folder, objects(out))
        for path in local.iterdir() if fetches and line["exit"] == 0 else []:
            shown.append(path.stat().st_size - FOLDERS[folder][int(path.name)])
            line["is_true"] &= path.read_bytes() == content(folder, int(path.name), shown[-1])
        shutil.rmtree(local, ignore_errors=True)
        self.record.add({**line, "shown": sorted(set(shown)), "count": len(shown)})

    def finish(self) -> None:
        pass

    def audit(self, auditor: User) -> None:
        auditor.join(self.owner, PROJECT)
        for folder, sizes in FOLDERS.items():
            paths = [f"keel://{PROJECT}/{folder}/{n}" for n in (0, 1, len(sizes) // 2, len(sizes) - 2, len(sizes) - 1)]
            logs = [numbers(folder, auditor.insist("log", path))[::-1] for path in paths]
            self.record.add({"op": "histories", "path": folder, "logs": logs, "t0": now(), "t1": now()})
