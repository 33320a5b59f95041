"""What the cases of weather.py share. Each case has a project, and plays one round under each kind of fault."""

import os
import stat
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from eras import Line
from load import User, objects
from probes import DOCTORED, expect, failures, keel
from world import now

PATIENCE_S = 60
verdicts: dict[str, list[bool]] = {}  # Of each rule.

Files = dict[str, bytes]


def rule(text: str, got: object, wanted: object) -> None:
    """`text` begins with the promise."""
    promise, _, claim = text.partition(" ")
    verdicts.setdefault(text, []).append(got == wanted)
    expect(promise, got == wanted, claim if got == wanted else f"{claim}: got {got!r:.600}, not {wanted!r:.600}")


def conclude() -> None:
    """A doctored run passes if every case got to its end, and every rule failed."""
    if DOCTORED:
        failures[:] = [promise for promise in failures if promise == "P31"]
        blind = [text for text, results in verdicts.items() if all(results)]
        expect("the probe", not blind, f"each of {len(verdicts)} rules has failed, but for {blind}")


def soon(text: str, look: Callable[[], object], wanted: object) -> None:
    until = now() + (5 if DOCTORED else PATIENCE_S)
    while (got := look()) != wanted and now() < until:
        time.sleep(0.5)
    rule(text, got, wanted)


def attempt(user: User, *words: object, content: bytes = b"") -> tuple[int | None, list[Line]]:
    code, said, _ = keel(user, "--timeout", PATIENCE_S, *words, content=content)
    return code, objects(said)


def must(user: User, *words: object, content: bytes = b"") -> list[Line]:
    """Faults stay within f, so the first try is owed its answer."""
    code, said = attempt(user, *words, content=content)
    if code != 0:
        raise RuntimeError(f"keel {words} exited with {code}")
    return said


def start(user: User, *words: object, **more: Any) -> subprocess.Popen[bytes]:
    world = user.world
    env = {**os.environ, "KEEL_HOME": str(user.profile), "PYTHONPATH": str(world.scratch / "packages")}
    process: subprocess.Popen[bytes] = world.spawn([*world.desks[user.site].enter, *words], env=env, **more)
    return process


def fill(folder: Path, files: Files) -> Path:
    for name, data in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data)
    return folder


def some_files() -> Files:
    return {"a": os.urandom(40), "k/größe": os.urandom(70_000), "z/empty": b"", "z/large": os.urandom(1_200_000)}


def contents(folder: Path) -> Files:
    """Without sync's own files."""
    try:
        paths = (path for path in folder.rglob("*") if path.is_file() and "/.keel" not in str(path))
        return {str(path.relative_to(folder)): path.read_bytes() for path in paths}
    except FileNotFoundError:
        return contents(folder)


def attributes(folder: Path) -> dict[str, object]:
    """Each link's target, each folder's mode, and each file's mode, time and bytes."""

    def of(path: Path) -> object:
        it = path.lstat()
        if stat.S_ISREG(it.st_mode):
            return oct(it.st_mode), it.st_mtime_ns, hash(path.read_bytes())
        return str(path.readlink()) if path.is_symlink() else oct(it.st_mode)

    return {str(path.relative_to(folder)): of(path) for path in folder.rglob("*")}


class Case:
    settings: tuple[object, ...] = ("--keep-versions", 0)  # So that the collector has work.
    cuts = ["1/m", "2"]  # Each round works in the folder of its number.

    def __init__(self, users: list[User]) -> None:
        """Ann owns the project, and Bob writes in it. Only Publisher uses Cy's link, and only Programs cuts Di's."""
        self.ann, self.bob, self.cy, self.di = users
        self.world, self.name = self.ann.world, type(self).__name__.lower()
        self.url, self.home = f"keel://{self.name}", Path(self.ann.home, self.name)
        self.home.mkdir()
        self.create(self.name)
        self.begin()

    def create(self, name: str, *flags: str) -> None:
        must(self.ann, "project", "create", name, "--home", self.ann.site, *flags)
        must(self.ann, "project", "set", name, *self.settings)
        self.bob.join(self.ann, name)

    def fetch(self, address: str) -> Path:
        must(self.ann, "cp", "-r", address, folder := self.home / os.urandom(4).hex())
        return folder

    def begin(self) -> None:
        """Before any fault."""

    def play(self, n: int) -> None:
        raise NotImplementedError
