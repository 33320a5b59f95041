"""Cases of weather.py for snapshots, citations, `keel diff` and publishing."""

import os
import signal
import sys
import time
from pathlib import Path
from subprocess import run

from cases import Case, Files, attempt, contents, fill, must, rule, soon, start
from load import objects
from probes import DOCTORED
from world import sh

VERIFIER = Path(__file__).resolve().parents[2] / "spec/verify_citation.py"
SIZE = 300_000


class Pinned(Case):
    settings = (*Case.settings, "--quota", "1GB")

    def used(self) -> object:
        return must(self.ann, "project", "show", self.name)[0]["used_bytes"] / SIZE

    def play(self, n: int) -> None:
        """Each round leaves one live version, and one that only a snapshot keeps."""
        file, data = f"{self.url}/{n}/z", os.urandom(SIZE)
        must(self.bob, "cp", "-", file, content=os.urandom(SIZE))
        for name in "ab":
            must(self.ann, "snapshot", "create", self.url, f"{name}{n}")
        must(self.bob, "cp", "-", file + "z" * DOCTORED, content=data + b"x" * DOCTORED)
        for name in "ab":
            soon("P125 a version counts once, in two snapshots or one", self.used, 2 * n + 2)
            must(self.ann, "snapshot", "rm", "--yes", self.url, f"{name}{n}")
        soon("P125 and not at all in none", self.used, 2 * n + 1)
        must(self.ann, "snapshot", "create", self.url, f"kept{n}")
        must(self.bob, "cp", "-", file, content=os.urandom(SIZE))
        past = self.url if DOCTORED else f"{self.url}@kept{n}"
        codes = [attempt(self.ann, *words, f"{past}/{n}/z")[0] for words in (["cp", "-"], ["rm"])]
        rule("P193 a snapshot's address refuses changes", codes, [2, 2])


class Cited(Case):
    def begin(self) -> None:
        self.create("cited-private", "--private", "--no-recovery-key")
        self.cluster = must(self.ann, "whoami")[0]["cluster"]
        self.cited: list[tuple[str, str, Files]] = []

    def accept(self, citation: Path, files: Files) -> list[bool]:
        folder = fill(self.home / os.urandom(4).hex(), files)
        own = attempt(self.bob, "certificate", "check", citation, "--local", folder, "--cluster", self.cluster)[0]
        return [own == 0, run([sys.executable, "-B", VERIFIER, citation, self.cluster, folder]).returncode == 0]

    def play(self, n: int) -> None:
        rest = {"k/größe": os.urandom(70_000), "z": os.urandom(9)}
        files, changed = {**rest, "a": b"one"}, {**rest, "a": b"two"}
        others = [changed, {**files, "b": b""}, {**rest, "b": b"one"}, rest]
        for url in (self.url, f"{self.url}-private"):
            sent = changed if DOCTORED and url != self.url else files
            must(self.bob, "cp", "-r", fill(self.home / f"{n}", sent), f"{url}/{n}")
            must(self.ann, "snapshot", "create", url, f"s{n}")
            must(self.bob, "rm", f"{url}/{n}/k/größe")
            must(self.bob, "cp", "-ry", fill(self.home / f"{n}-next", {"a": b"two", "y": b""}), f"{url}/{n}")
            past, citation = f"{url}@s{n}/{n}", self.home / os.urandom(4).hex()
            self.cited.append((past, must(self.ann, "certificate", "export", past, citation)[0]["id"], files))
            rule("P127 both verifiers take the folder", self.accept(citation, files), [True, True])
            rule("P127 and no other", [self.accept(citation, it) for it in others], [[False, False]] * len(others))
            differences = {it["path"]: it["change"] for it in must(self.bob, "diff", past, f"{url}/{n}")}
            rule("P197 diff is exact", differences, {"a": "changed", "k/größe": "removed", "y": "added"})
        rule("P127 a private project gives the same id", self.cited[-1][1], self.cited[-2][1])
        for past, name, held in self.cited:
            again = must(self.bob, "certificate", "export", past, self.home / os.urandom(4).hex())[0]["id"]
            rule("P122 a snapshot keeps its id and its files", (again, contents(self.fetch(past))), (name, held))


class Publisher(Case):
    cuts = ["a", "z"]  # One ring must hold the folder.

    def begin(self) -> None:
        self.cy.join(self.ann, self.name)
        self.desk, self.folder = self.world.desks[self.cy.site], f"{self.url}/release"
        self.desk.narrow(20)

    def sent(self) -> int:
        said = sh(f"ip -j -s link show {self.desk.link}", capture_output=True).stdout.decode()
        return int(objects(said)[0][0]["stats64"]["rx"]["bytes"])

    def play(self, n: int) -> None:
        """A writer gets in while the publisher is paused in her upload."""
        files = {"same": b"same", "old": os.urandom(9), f"{n}/only": b""}
        must(self.cy, "publish", "--yes", fill(self.home / f"{n}", files), self.folder + "s" * DOCTORED)
        attempt(self.ann, "cp", "-r", self.folder, got := self.home / f"{n}-got")
        rule("P129 the folder is the publisher's", contents(got), files)
        for path in ("new/file", "same"):
            local = fill(self.home / os.urandom(4).hex(), {"same": files["same"], "large": os.urandom(3_000_000)})
            before, process = self.sent(), start(self.cy, "keel", "publish", "--yes", local, self.folder)
            while process.poll() is None and (DOCTORED or self.sent() < before + 500_000):
                time.sleep(0.05)
            process.send_signal(signal.SIGSTOP)
            files[path] = os.urandom(9)
            must(self.bob, "cp", "-", f"{self.folder}/{path}", content=files[path])
            process.send_signal(signal.SIGCONT)
            rule("P129 a change meanwhile refuses it", (process.wait(), contents(self.fetch(self.folder))), (4, files))
