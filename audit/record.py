#!/usr/bin/env python3
"""Drives the real `keel` command as several users, and records what was sent and what came back.

$KEEL_HOME must be the profile of an enrolled user. It creates projects of f = 1 and f = 2, and shares
them with new users. Each of those has a profile of their own, and runs two commands at a time from it.
The lines are those of the lab's history, with SHA-256 for the hash and the Unix clock for the times.
"""

import argparse
import hashlib
import json
import os
import random
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history import UPDATES

PROJECTS = {"audit-f1": 1, "audit-f2": 2}  # With their f.
PATHS = [f"file-{number}" for number in range(5)]  # So few that users collide.
SIZES = [0, 40, 900, 900, 4096, 4096, 20_000, 65_536, 65_537, 300_000, 2_500_000]
MAX_STALE_S = [2, 3600]
ACTS = ["save"] * 3 + ["race"] * 3 + ["read"] * 3 + ["delete", "fresh", "fresh", "old", "list", "log"]
NOT_FOUND, CONFLICT, UNAVAILABLE, DENIED, UNVERIFIED = 3, 4, 5, 6, 7


def now_us():
    return time.time_ns() // 1000


def digest(content):
    return hashlib.sha256(content).hexdigest()[:16]


def number_after(words, text):
    found = re.search(words + r" (\d+)", text)
    return found and int(found[1])


def founding(project, home):
    """The line that tells the checker a project's home."""
    now = now_us()
    return {"op": "order", "by": "operator", "outcome": "ok", "project": None, "homes": {project: home}, "start_us": now, "end_us": now}


class History:
    def __init__(self, folder, phase):
        earlier = len(list(folder.glob(f"history-{phase}-*")))
        self.phase, self.lock = phase, threading.Lock()
        self.file = open(folder / f"history-{phase}-{earlier}.jsonl", "x", buffering=1)

    def add(self, line):
        with self.lock:
            self.file.write(json.dumps({"phase": self.phase, **line}) + "\n")


def keel(profile, *words, content=b"", timeout_s=300):
    """Gives the exit code, the output and the error's text."""
    environment = {**os.environ, "KEEL_HOME": str(profile)}
    command = ["keel", "--json", *map(str, words)]
    done = subprocess.run(command, input=content, capture_output=True, env=environment, timeout=timeout_s)
    return done.returncode, done.stdout, done.stderr.decode(errors="replace")


def insist(profile, *words):
    for _ in range(5):
        code, output, error = keel(profile, *words)
        if code == 0:
            return output
    raise SystemExit(f"keel {' '.join(map(str, words))}: {error}")


class User:
    """One profile. Each method runs one command, and adds its line to the history."""

    def __init__(self, folder, name, site, history, projects=PROJECTS):
        self.profile, self.name, self.site, self.history = folder / "profiles" / name, name, site, history
        self.projects, self.key, self.unsettled = projects, None, []

    def join(self, owner):
        self.profile.parent.mkdir(exist_ok=True)
        insist(self.profile, "login", owner / "founding.keel", "--site", self.site)
        self.key = json.loads(insist(self.profile, "whoami"))["key"]

        def share(project):
            if fingerprint := json.loads(insist(owner, "share", project, self.key, "--right", "write")).get("fingerprint"):
                insist(self.profile, "project", "accept", project, fingerprint)

        with ThreadPoolExecutor() as pool:
            list(pool.map(share, self.projects))

    def begin(self, op, file, by="keel"):
        where = {"project": file[0], "path": file[1], "f": self.projects[file[0]]}
        return {"op": op, "by": by, "user": self.name, "site": self.site, **where}

    def run(self, op, file, words, stale=None, content=b"", without_key=False):
        line = self.begin(op, file)
        if stale is not None:
            line["max_stale_s"], words = stale, ["--max-stale", stale, *words]
        line["start_us"] = now_us()
        code, output, error = keel(self.profile, *words, content=content)
        line.update(end_us=now_us(), fresh=stale is None, exit=code)
        if code:
            line["error"] = error.strip()
        if code == DENIED and (op in UPDATES or without_key):
            line["denied"] = True
        elif code not in (0, NOT_FOUND, CONFLICT, UNAVAILABLE, UNVERIFIED):
            line["wrong"] = f"the command ended with {code}"
        return line, output

    def update(self, file, content, if_version=None, **more):
        """With no content, a delete."""
        guard = [] if if_version is None else ["--if-version", if_version]
        if content is None:
            line, output = self.run("delete", file, ["rm", *guard, url(file)])
        else:
            line, output = self.run("save_if" if guard else "save", file, ["cp", *guard, "-", url(file)], None, content)
            line.update(size=len(content), hash=digest(content))
        line.update(if_version=if_version, **more)
        if line["exit"] == 0:
            line.update(outcome="ok", version=json.loads(output)["version"])
        elif line["exit"] == CONFLICT:
            line.update(outcome="conflict", version=number_after("latest version is", line["error"]))
        elif line["exit"] == DENIED:
            line["outcome"] = "refused"
        else:
            line["outcome"] = "absent" if line["exit"] == NOT_FOUND and content is None else "unknown"
        self.history.add(line)
        return line

    def save_impatiently(self, file, content, timeout_s):
        """Gives up before the answer can come. The line waits for `settle`."""
        line, output = self.run("save", file, ["--timeout", timeout_s, "cp", "-", url(file)], None, content)
        line.update(size=len(content), hash=digest(content), outcome="unknown", impatient=True)
        if line["exit"] == 0:
            line.update(outcome="ok", version=json.loads(output)["version"])
        else:
            line["request"] = json.loads(line["error"].splitlines()[-1])["request"]
        if not self.settle(line):
            self.unsettled.append(line)

    def settle(self, line, last=False):
        """Takes the word of `keel outcome` for an update's answer."""
        if line["outcome"] == "unknown" and line["request"]:
            code, output, _ = keel(self.profile, "outcome", url((line["project"], line["path"])), line["request"])
            if code == 0:
                line.update(outcome="ok", version=json.loads(output)["version"], end_us=now_us(), settled=True)
            elif code == NOT_FOUND:
                line.update(outcome="refused", end_us=now_us(), settled=True)
            elif not last:
                return False
        self.history.add(line)
        return True

    def restore(self, file, old):
        """`old` is the line of a read."""
        line, output = self.run("save", file, ["restore", "--version", old["version"], url(file)])
        line.update(size=old["size"], hash=old["hash"], restored=old["version"], outcome="unknown")
        if line["exit"] == 0:
            line.update(outcome="ok", version=json.loads(output)["version"])
        if line["exit"] not in (NOT_FOUND, CONFLICT):  # Those saved nothing, and a version of theirs would be a forgery.
            self.history.add(line)

    def erase(self, file, version):
        line, _ = self.run("erase", file, ["rm", "--erase-version", version, url(file)])
        self.history.add({**line, "asked": version, "outcome": "unknown" if line["exit"] else "ok"})

    def read(self, file, stale=None, asked=None, without_key=False):
        op = "read_version" if asked else "fresh_read" if stale is None else "read"
        with tempfile.TemporaryDirectory(dir=self.profile.parent) as folder:
            landing = Path(folder, "landing")
            pick = ["--version", asked] if asked else []
            line, output = self.run(op, file, ["cp", *pick, url(file), landing], stale, without_key=without_key)
            line.update(asked=asked, outcome="failed", without_key=without_key)
            if line["exit"] == 0:
                content, version = landing.read_bytes(), json.loads(output)["version"]
                line.update(outcome="ok", version=version, size=len(content), hash=digest(content))
            elif landing.exists():
                line["wrong"] = "a read that failed left a file"
            elif line["exit"] == NOT_FOUND:
                line.update(not_found(line["error"]))
        self.history.add(line)
        return line

    def read_range(self, file, version, content, first, last):
        words = ["cat", "--version", version, "--range", f"{first}-{last}", url(file)]
        line, output = self.run("read_range", file, words, MAX_STALE_S[-1])
        line.update(asked=version, offset=first, outcome="failed")
        if line["exit"] == 0:
            line.update(outcome="ok", version=version, hash=digest(output), sent=digest(content[first : last + 1]))
        elif line["exit"] == NOT_FOUND:
            line.update(not_found(line["error"]))
        self.history.add(line)

    def list(self, project, stale):
        line, output = self.run("list", (project, ""), ["ls", "-r", f"keel://{project}/"], stale)
        line.update(outcome="failed" if line["exit"] else "ok", last_page=True)
        line["listed"] = [[item["path"], item["version"]] for item in map(json.loads, output.splitlines())]
        self.history.add(line)

    def log(self, file):
        line, output = self.run("log", file, ["log", url(file)])
        entries = [[item["version"], item["request"]] for item in map(json.loads, output.splitlines())]
        line.update(outcome={0: "ok", NOT_FOUND: "absent"}.get(line["exit"], "failed"), logged=entries)
        line["version"] = entries[0][0] if entries else 0
        self.history.add(line)
        return line


def not_found(error):
    if "expired or been erased" in error:
        return {"outcome": "gone", "version": number_after("version", error)}
    return {"outcome": "absent", "version": number_after("deleted by version", error) or 0}


def url(file):
    return "keel://{}/{}".format(*file)


def work(user, rng, until, acts=ACTS):
    while time.monotonic() < until:
        file = rng.choice(list(user.projects)), rng.choice(PATHS)
        content, stale = rng.randbytes(rng.choice(SIZES)), rng.choice(MAX_STALE_S)
        act = rng.choice(acts)
        if act == "save":
            saved = user.update(file, content)
            user.read(file, stale)
            if saved["outcome"] == "ok" and content:
                first = rng.randrange(len(content))
                user.read_range(file, saved["version"], content, first, rng.randrange(first, len(content)))
        elif act == "race":
            race(user, rng, file, content)
        elif act == "delete":
            user.update(file, None)
        elif act == "old":
            user.read(file, stale, rng.randint(1, user.read(file, stale).get("version") or 1))
        elif act == "impatient":
            user.save_impatiently(file, rng.randbytes(900), round(rng.uniform(0.2, 0.6), 2))
        elif act == "restore":
            old = user.read(file, stale, max(1, (user.read(file, stale).get("version") or 1) - rng.randint(1, 4)))
            if old["outcome"] == "ok":
                user.restore(file, old)
        elif act == "list":
            user.list(file[0], rng.choice([None, stale]))
        elif act == "log":
            user.log(file)
        else:
            user.read(file, None if act == "fresh" else stale)
        time.sleep(rng.uniform(0, 0.2))


def race(user, rng, file, content):
    """Two guarded updates from one version, at once. Half of the time they are the same command, run twice."""
    version = user.read(file).get("version")
    if version is not None:
        rival = rng.choice([content, content, rng.randbytes(100), None])
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda sent: user.update(file, sent, version), [content, rival]))


def record(args, owner):
    history = History(args.out, "run")
    users = [User(args.out, f"{args.out.name}-{site}", site, history) for site in args.sites]
    with ThreadPoolExecutor(2 * len(users)) as pool:
        for name, faults in PROJECTS.items():
            insist(owner, "project", "create", name, "--faults", faults, "--home", args.home)
            history.add(founding(name, args.home))
        list(pool.map(lambda user: user.join(owner), users))
        until = time.monotonic() + args.seconds
        hands = [(user, random.Random(f"{args.seed} {user.name} {hand}")) for user in users for hand in (0, 1)]
        list(pool.map(lambda hand: work(*hand, until), hands))


def read_back(out, site, owner, projects=PROJECTS):
    """A user who has seen nothing reads every version that there is. As in the lab, each read has three tries."""
    auditor = User(out, f"{out.name}-auditor-{now_us()}", site, History(out, "audit"), projects)
    auditor.join(owner)
    files = [(project, path) for project in projects for path in PATHS]
    with ThreadPoolExecutor(20) as pool:
        latest = pool.map(lambda file: persist(lambda: auditor.log(file)).get("version", 0), files)
        versions = [(file, number + 1) for file, count in zip(files, latest) for number in range(count)]
        list(pool.map(lambda it: persist(lambda: auditor.read(it[0], MAX_STALE_S[-1], it[1])), versions))
    return auditor


def persist(attempt):
    return next((line for line in (attempt() for _ in range(3)) if line["outcome"] != "failed"), {})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the folder for the history; with several machines, name each its own")
    parser.add_argument("--sites", type=lambda text: text.split(","), required=True, help="a user at each")
    parser.add_argument("--home", default="boston", help="of the two projects")
    parser.add_argument("--seconds", type=float, default=30, help="0 only reads back")
    parser.add_argument("--no-read-back", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    owner = Path(os.environ["KEEL_HOME"])
    if args.seconds:
        record(args, owner)
    if not args.no_read_back:
        read_back(args.out, args.sites[0], owner)


if __name__ == "__main__":
    main()
