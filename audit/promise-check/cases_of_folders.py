"""Cases of weather.py for mounts, `keel watch` and `sync --watch`."""

import errno
import os
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cases import Case, attempt, attributes, contents, fill, must, rule, some_files, soon, start
from edges import rng
from load import User
from probes import DOCTORED
from world import Server


def error_of(call: Callable[[], object]) -> str | None:
    try:
        call()
    except OSError as error:
        return errno.errorcode[error.errno or errno.EIO]
    return None


def fsync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def mount(user: User, address: str, folder: Path, *flags: object) -> subprocess.Popen[bytes]:
    process = start(user, "keel", "mount", *flags, address, folder)
    while not folder.is_mount():
        if process.poll() is not None:
            raise RuntimeError(f"the mount of {address} exited with {process.returncode}")
        time.sleep(0.05)
    return process


def furnish(folder: Path) -> dict[str, object]:
    fill(folder, some_files())
    (folder / "hollow").mkdir(0o750)
    (folder / "k/link").symlink_to("../a")
    (folder / "a").chmod(0o751)
    os.utime(folder / "z/large", ns=(0, 1_234_567_890_123_456_789))
    return attributes(folder)


class Trees(Case):
    def begin(self) -> None:
        self.top = self.home / "mounted"
        mount(self.ann, self.url, self.top, "--fresh", *["--trust-links"] * DOCTORED)
        self.trees: dict[str, dict[str, object]] = {}

    def play(self, n: int) -> None:
        self.trees[f"{n}"] = furnish(self.top / f"{n}")
        fsync(self.top)
        self.trees[f"{n}-copied"] = furnish(local := self.home / f"{n}")
        must(self.ann, "cp", "-r", local, f"{self.url}/{n}-copied")
        if DOCTORED:
            (self.top / f"{n}/a").chmod(0o644)
            fsync(self.top)
        rule("P106 a mount's tree comes out by cp", attributes(self.fetch(f"{self.url}/{n}")), self.trees[f"{n}"])
        rule("P106 a mount shows every tree", {it: attributes(self.top / it) for it in self.trees}, self.trees)

        (theirs := self.home / f"{n}-theirs").mkdir()
        (theirs / "out").symlink_to(local / "a")
        must(self.bob, "cp", "-r", theirs, f"{self.url}/{theirs.name}")
        rule("P106 another's link stays shut", error_of((self.top / theirs.name / "out").read_bytes), "EACCES")

        must(self.ann, "snapshot", "create", self.url, f"s{n}")
        past = self.home / f"s{n}"
        mount(self.ann, f"{self.url}/{n}" if DOCTORED else f"{self.url}@s{n}/{n}", past)
        rule("P122 a snapshot's mount has its tree", attributes(past), self.trees[f"{n}"])
        changes: list[Callable[[], object]] = [
            partial((past / "a").write_bytes, b"x"),
            (past / "new").mkdir,
            (past / "a").unlink,
        ]
        rule("P193 a snapshot's mount refuses changes", {error_of(it) for it in changes}, {"EROFS"})
        must(self.ann, "unmount", past)


class Refused(Case):
    def play(self, n: int) -> None:
        top, saved, data = self.home / f"mounted-{n}", self.home / f"saved-{n}", os.urandom(400_000)
        journals = ["--journals", self.home / "journals"]
        must(self.ann, "project", "set", self.name, "--quota", "1GB" if DOCTORED else "1000B")
        process = mount(self.bob, self.url, top, *journals)
        (top / f"{n}").write_bytes(data)
        rule("P194 fsync tells of a refusal", error_of(partial(fsync, top / f"{n}")), "EDQUOT")
        process.kill()
        process.wait()
        attempt(self.bob, "pending", *journals, "--copy-to", saved)
        rule("P194 the refused file can be copied out", list(contents(saved).values()), [data])
        must(self.ann, "project", "set", self.name, "--quota", "1GB")
        if DOCTORED:
            must(self.ann, "cp", "-", f"{self.url}/{n}")
        code = attempt(self.bob, "unmount", *journals, top)[0]
        kept = contents(self.fetch(f"{self.url}/")).get(f"{n}")
        rule("P194 it is saved once there is room", (code, kept), (0, data))


class Laptop(Case):
    """The machine that has the journal loses power, while a program overwrites a file's pages in turn."""

    PAGES = 64

    def begin(self) -> None:
        self.disk = Server(self.world, "laptop", self.bob.site, False)

    def state(self, writes: int) -> bytes:
        last = {n % self.PAGES: n for n in range(writes)}
        return b"".join(b"%07d\n" % last[page] * 512 for page in sorted(last))

    def play(self, n: int) -> None:
        top, journals = self.home / f"{n}", ["--journals", self.disk.folder / "journals"]
        process, synced = mount(self.bob, self.url, top, *journals), rng.randrange(20, 100)
        with open(top / f"{n}", "wb", buffering=0) as file:
            for count in range(synced + rng.randrange(50, 200)):
                os.pwrite(file.fileno(), b"%07d\n" % count * 512, count % self.PAGES * 4096)
                if count + 1 == synced:
                    os.fsync(file)
                elif rng.random() < 0.05:  # The kernel may write back any one file.
                    error_of(lambda: fsync(rng.choice(list(self.disk.folder.glob("journals/**/*")))))
            process.send_signal(signal.SIGSTOP)
            self.disk.fail_disk()
            process.kill()
            process.wait()
            error_of(file.close)
        self.disk.remount()
        attempt(self.bob, "unmount", *journals, top)  # It exits with 4 if it can tell that writes were lost.
        if DOCTORED:
            must(self.ann, "cp", "-", f"{self.url}/{n}", content=self.state(9)[4096:])
        kept = contents(self.fetch(f"{self.url}/"))[f"{n}"]
        writes = max(map(int, kept.split())) + 1
        rule("P100 what was synced outlives the user's power cut", writes >= synced, True)
        rule("P102 and the file is no mixture", kept, self.state(writes))


class Feed(Case):
    def begin(self) -> None:
        self.cursors = [must(self.bob, "watch", f"{self.url}/", "--once")[-1]["cursor"]]
        self.latest: dict[str, tuple[int, int]] = {}  # The round and the version of each file's last change.

    def since(self, cursor: str) -> tuple[list[tuple[str, int]], str]:
        events = must(self.bob, "watch", f"{self.url}/", "--once", "--since", cursor)
        return sorted((it["path"], it["version"]) for it in events if "path" in it), events[-1]["cursor"]

    def play(self, n: int) -> None:
        for path in ["0-often", "z-often", f"{n}/a", f"{n}/z"]:
            self.latest[path] = n, must(self.ann, "cp", "-", f"{self.url}/{path}", content=os.urandom(9))[-1]["version"]
        self.latest[f"{n}/z"] = n, must(self.ann, "rm", f"{self.url}/{n}/z")[-1]["version"]
        if DOCTORED:
            must(self.ann, "rm", f"{self.url}/{n}/a")
        for then, cursor in enumerate(self.cursors):
            changes, last = self.since(cursor)
            wanted = sorted((path, version) for path, (when, version) in self.latest.items() if when >= then)
            rule("P140 an old cursor gives just the kept changes since", changes, wanted)
        self.cursors.append(last)
        elsewhere = self.url if DOCTORED else f"{self.url}/{n}"
        rule("P199 another address refuses it", attempt(self.bob, "watch", elsewhere, "--once", "--since", last)[0], 2)


class Mirror(Case):
    settings = ("--keep-versions", 1)

    def begin(self) -> None:
        self.source, self.copy = fill(self.home / "source", some_files()), self.home / "copy"
        must(self.ann, "sync", self.source, self.url)
        self.down = start(self.bob, "keel", "sync", "--watch", "--delete", self.url, self.copy)
        self.up = self.upload()

    def upload(self) -> subprocess.Popen[bytes]:
        spoiled = ["--exclude", "a"] * DOCTORED
        return start(self.ann, "keel", "sync", "--watch", "--delete", *spoiled, self.source, self.url)

    def play(self, n: int) -> None:
        fill(self.source, some_files())
        folder = fill(self.source / f"{n}", some_files())
        time.sleep(1)
        (folder / "k").rename(folder / "q")
        (folder / "z/empty").unlink()
        soon("P190 the copy follows", lambda: contents(self.copy).items() ^ contents(self.source).items(), set())
        with open(folder / "a", "ab", buffering=0) as file:
            file.write(b"last")
            self.up.terminate()
            code = self.up.wait()
        kept = contents(self.fetch(f"{self.url}/{n}"))
        rule("P200 a watch that is stopped saves its open files", (code, kept), (0, contents(folder)))
        self.up = self.upload()
