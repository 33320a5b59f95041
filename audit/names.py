"""Races `keel mv` and `keel project rm` against other commands, kills some of them half way, and records what came back."""

import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from record import NOT_FOUND, digest, insist, keel, now_us

PROJECT = "audit-moves"  # It is never split, so every move is within one ring.
SIZES = [0, 40, 900, 4096, 65_537, 300_000]
UNKILLED_S = 300


def run(profile, *words, content=b"", kill_after_s=UNKILLED_S):
    """Gives the start of a line, and the output. The exit code of a command that was killed is None."""
    line = {"by": "names", "start_us": now_us()}
    try:
        code, output, error = keel(profile, *words, content=content, timeout_s=kill_after_s)
    except subprocess.TimeoutExpired:
        code, output, error = None, b"", "killed"
    line.update(end_us=now_us(), exit=code, error=error[-400:], outcome="ok" if code == 0 else "unknown")
    return line, output


def patience(rng, longest_s):
    return rng.choice([UNKILLED_S, rng.uniform(0, longest_s)])


class Mover:
    """One user's folder. Each move gives the folder a new name, which begins with the count of its moves."""

    def __init__(self, user):
        self.user, self.root = user, f"keel://{PROJECT}/{user.name}"

    def add(self, op, line, **more):
        self.user.history.add({**line, "op": op, "user": self.user.name, **more})

    def fill(self, rng):
        with tempfile.TemporaryDirectory(dir=self.user.profile.parent) as local:
            for number, size in enumerate(SIZES):
                Path(local, f"file-{number}").write_bytes(rng.randbytes(size))
            self.hashes = {path.name: digest(path.read_bytes()) for path in Path(local).iterdir()}
            insist(self.user.profile, "sync", local, f"{self.root}/0-a")

    def look(self, fresh):
        """Gives the folder's name, or None."""
        line, output = run(self.user.profile, *([] if fresh else ["--max-stale", 3600]), "ls", "-r", f"{self.root}/")
        if line["exit"] not in (0, NOT_FOUND):
            return self.add("look", line, outcome="failed")
        paths = [json.loads(text)["path"].split("/")[-2:] for text in output.splitlines()]
        self.add("look", line, outcome="ok", shown=paths, files=sorted(self.hashes))
        return paths[0][0] if paths else None

    def move(self, source, letter, kill_after_s):
        target = f"{int(source.split('-')[0]) + 1}-{letter}"
        line, _ = run(self.user.profile, "mv", "-r", f"{self.root}/{source}", f"{self.root}/{target}", kill_after_s=kill_after_s)
        self.add("move", line, source_folder=source, target=target)

    def work(self, rng, until):
        self.fill(rng)
        with ThreadPoolExecutor() as pool:
            while time.monotonic() < until:
                if source := self.look(fresh=True):
                    moves = [pool.submit(self.move, source, letter, patience(rng, 1.5)) for letter in "ab"]
                    while not all(move.done() for move in moves):
                        self.look(fresh=rng.random() < 0.5)
                        time.sleep(0.2)
                    for move in moves:
                        move.result()

    def read_back(self):
        """Call it once no killed move can still apply."""
        folder = self.look(fresh=True)
        for name, sent in self.hashes.items():
            line, output = run(self.user.profile, "cat", f"{self.root}/{folder}/{name}")
            self.add("moved_file", line, hash=digest(output), sent=sent)


class Remover:
    """Creates empty projects, and removes each while a save to it is under way."""

    def __init__(self, owner, name, history):
        self.owner, self.name, self.history, self.races = owner, name, history, []

    def work(self, rng, until):
        with ThreadPoolExecutor() as pool:
            while time.monotonic() < until:
                project, content = f"doomed-{self.name}-{rng.getrandbits(24):06x}", rng.randbytes(40)
                if keel(self.owner, "project", "create", project, "--faults", 2)[0]:
                    continue
                removal = pool.submit(run, self.owner, "project", "rm", project, kill_after_s=patience(rng, 2.5))
                time.sleep(rng.uniform(0, 2.5))
                save, _ = run(self.owner, "cp", "-", f"keel://{project}/file", content=content)
                self.races.append({"project": project, "sent": digest(content), "save": save, "removal": removal.result()[0]})

    def read_back(self):
        """A project that is still listed must take a new save."""
        listed = {json.loads(text)["name"] for text in insist(self.owner, "project", "ls").splitlines()}

        def examine(race):
            line, output = run(self.owner, "cat", f"keel://{race['project']}/file")
            later, _ = run(self.owner, "cp", "-", f"keel://{race['project']}/later")
            self.history.add({**line, **race, "op": "removal", "hash": digest(output), "later": later, "exists": race["project"] in listed})

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(examine, self.races))
