#!/usr/bin/env python3
"""Times `keel sync --watch` and `keel watch` beside many old files.

    keel-lab up --site hamburg -- lab/follow.py [OLD_FILES] [SECONDS]

An instrument appends 200 kB a second to a file of 50 MB, and writes five frames of 100 kB a second.
One watch saves them, and in Tokyo a second one downloads them while `keel watch` prints them.
In the end the two folders are compared.
"""

import filecmp
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

FOLDER = "keel://demo/scope"
FIRST_BYTES = 50_000_000
IDLE_SECONDS = 20


class Command:
    """A running `keel`, and each line that it has printed, with its time."""

    def __init__(self, *arguments: str) -> None:
        self.lines: list[tuple[float, dict[str, Any]]] = []
        self.process = subprocess.Popen(
            ["keel", "--json", *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        self.begun = threading.Event()
        threading.Thread(target=self.read, daemon=True).start()
        self.begun.wait()

    def read(self) -> None:
        for text in self.process.stdout or ():
            line = json.loads(text)
            if "/old/" not in text:
                self.lines.append((time.time(), line))
            if "error" in line:
                print(text, end="", file=sys.stderr)
            if "cursor" in line or "lag_seconds" in line:
                self.begun.set()
        self.begun.set()

    def sizes(self, name: str) -> list[tuple[float, int]]:
        return [(at, line["size"]) for at, line in self.lines if line.get("url") == f"{FOLDER}/{name}"]

    def first(self, name: str) -> float:
        return min(at for at, line in self.lines if line.get("url") == f"{FOLDER}/{name}")

    def usage(self) -> tuple[float, float]:
        """Seconds of processor time, and resident megabytes."""
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        ticks = int(fields[13]) + int(fields[14])
        return ticks / os.sysconf("SC_CLK_TCK"), int(fields[23]) * os.sysconf("SC_PAGESIZE") / 1e6


def record(seconds: int) -> tuple[list[tuple[float, int]], dict[str, float]]:
    """Returns when the growing file reached each size, and when each frame was closed."""
    grown, closed = [], {}
    with Path("scope/run.dat").open("ab", buffering=0) as run:
        for step in range(seconds * 20):
            run.write(os.urandom(10_000))
            grown.append((time.time(), run.tell()))
            if step % 4 == 0:
                Path(f"scope/frame{step:05}").write_bytes(os.urandom(100_000))
                closed[f"frame{step:05}"] = time.time()
            time.sleep(0.05)
    return grown, closed


def show(what: str, waits: list[float]) -> None:
    p99 = sorted(waits)[len(waits) * 99 // 100]
    print(f"{what}: median {statistics.median(waits):.2f} s, p99 {p99:.2f}, most {max(waits):.2f}")


def measure(commands: dict[str, Command], seconds: int) -> None:
    up, down, watch = commands.values()
    grown, closed = record(seconds)
    copied = {}
    for name in (f"single{number}" for number in range(100)):
        subprocess.run(["keel", "cp", "-", f"{FOLDER}/{name}"], input=b"x", check=True, stdout=subprocess.DEVNULL)
        copied[name] = time.time()
    time.sleep(15)
    before = {name: command.usage()[0] for name, command in commands.items()}
    time.sleep(IDLE_SECONDS)
    for name, command in commands.items():
        spent, memory = command.usage()
        print(f"{name}, idle: {100 * (spent - before[name]) / IDLE_SECONDS:.2f}% of a core, {memory:.0f} MB")
    seen = watch.sizes("run.dat")
    show("a byte, from its write to the watcher", [min(t for t, s in seen if s >= size) - at for at, size in grown])
    show("a frame, from its close to its save", [up.first(name) - at for name, at in closed.items()])
    show("a file, from the end of its `cp` to the watcher", [watch.first(name) - at for name, at in copied.items()])
    show("a frame, from its close to the watcher", [watch.first(name) - at for name, at in closed.items()])
    show("a frame, from its close to the far disk", [down.first(name) - at for name, at in closed.items()])
    if not all(filecmp.cmp(f"scope/{name}", f"far/{name}", shallow=False) for name in [*closed, "run.dat"]):
        sys.exit("the two folders differ")


def main(old_files: int = 20_000, seconds: int = 30) -> None:
    with tempfile.TemporaryDirectory() as work:
        os.chdir(work)
        for number in range(max(old_files, 1)):
            folder = Path(f"scope/old/{number // 500}")
            folder.mkdir(parents=True, exist_ok=True)
            (folder / str(number)).write_bytes(os.urandom(256))
        Path("scope/run.dat").write_bytes(os.urandom(FIRST_BYTES))
        commands = {}
        try:
            commands["sync --watch, up"] = Command("sync", "--watch", "scope", FOLDER)
            commands["sync --watch, down"] = Command(
                "--site", "tokyo", "sync", "--watch", "--exclude", "/old/", FOLDER, "far"
            )
            commands["watch"] = Command("--site", "tokyo", "watch", FOLDER)
            measure(commands, seconds)
        finally:
            for command in commands.values():
                command.process.terminate()
                command.process.wait()
        began = time.time()
        subprocess.run(["keel", "snapshot", "create", "keel://demo", "after"], check=True, stdout=subprocess.DEVNULL)
        print(f"a snapshot of it all: {time.time() - began:.2f} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
