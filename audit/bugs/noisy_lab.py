"""Runs the peak's mix of requests in `keel-lab` on four sites, while its processes are stalled, pinned or crowded.

The lab runs this file beside its load, as a child, and that process makes the disturbances.
"""

import collections
import contextlib
import ctypes
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path

from children import Child

REPO = Path(os.environ["KEEL_REPO"])
SITES = REPO / "lab/four-sites.toml"
UPDATES = ("save", "create", "save_if", "delete")
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_FOR_THREADS = 0x4206, 0x4207, 17, 0x40000000
control = "--control" in sys.argv

# `ms` is the wait, less the network's cost if it is a save's. `due` is in seconds.
Operation = collections.namedtuple("Operation", "kind due ms is_answered site error")


@dataclass
class Run:
    seconds: int
    saves: int
    reads: int = 0
    users: int = 0
    projects: int = 120
    files: int = 3000
    size: int = 3072
    seed: int = int(os.environ.get("SEED", 1))
    settings: str = ""  # The workload's further keys.
    tables: str = ""  # Its further tables.
    flags: tuple = ()
    # Each is a pattern of servers or of the lab's threads, a stall's mean ms, the share of the time, from, and until.
    stalls: tuple = ()
    longest_stall: float = 4.0  # As a multiple of the mean.
    # Each is a pattern of PROCESS/THREAD, the cores that those get, from, and until.
    pins: tuple = ()
    # Each is a core, a number of busy loops on it, from, and until.
    crowds: tuple = ()

    def workload(self):
        peak = tomllib.loads((REPO / "lab/workloads/peak.toml").read_text())
        for sizes in [peak["preload"], *peak["traffic"][:2]]:
            sizes["size"]["median"] = self.size
        text = f"seed = {self.seed}\nwarmup_s = 4\nduration_s = {self.seconds}\n"
        text += f"users = {self.users or max(40, int(self.saves * 2.4))}\nprojects = {self.projects}\n"
        text += f"files = {self.files}\nfaults_tolerated = 1\nproject_zipf = 0.8\ncache_share = 0.25\n"
        text += f"{self.settings}\npreload = {toml(peak['preload'])}\n"
        for stream in peak["traffic"]:
            if rate := stream["per_s"] * (self.saves / 5000 if stream["op"] in UPDATES else self.reads / 60000):
                keys = stream | {"per_s": rate}
                text += "[[traffic]]\n" + "".join(f"{key} = {toml(it)}\n" for key, it in keys.items())
        return text + self.tables + "\n"

    def operations(self):
        with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="keel-noisy-") as folder:
            out = Path(folder)
            (out / "load.toml").write_text(self.workload())
            command = ["keel-lab", "run", "load.toml", "--topology", SITES, "--any-core", "--remove-data"]
            command += ["--sharing", "lab", *self.flags, "--", sys.executable, Path(__file__).resolve()]
            command += [json.dumps(asdict(self)), json.dumps(sorted(os.sched_getaffinity(0))), out / "disturbed"]
            lab = subprocess.run(command, cwd=out, capture_output=True, text=True, timeout=220)
            if not (out / "run/report.json").exists() or not (out / "disturbed").exists():
                print(lab.stdout[-1500:], lab.stderr[-1500:])
                sys.exit(2)
            return list(read_history(out / "run"))


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(it)}" for key, it in value.items()) + " }"
    return json.dumps(value)


def read_history(folder):
    sys.path.append(str(REPO / "lab"))
    import floor

    network, costs = floor.Network(SITES), {}
    for file in folder.glob("history-run*.jsonl"):
        for op in map(json.loads, file.open()):
            if op["phase"] != "run" or op.get("stream") is None:
                continue
            kind = "save" if op["op"] in UPDATES else "fresh" if op["op"] == "fresh_read" else "read"
            path = op["site"], op["home"]
            if path not in costs:
                ring = network.ring(op["home"], op["f"])
                costs[path] = network.waits(op["site"], ring[0], ring, op["f"])["path"]
            ms = (op["end_us"] - op["due_us"]) / 1e3 - (costs[path] if kind == "save" else 0)
            is_answered = op["outcome"] in ("ok", "absent", "conflict")
            yield Operation(kind, op["due_us"] / 1e6, ms, is_answered, op["site"], op.get("error", ""))


def median(values):
    return sorted(values)[(len(values) - 1) // 2] if values else 0


def end(code, words):
    print(f"{('OK', 'BUG', 'CANNOT TELL')[code]}: {words}")
    sys.exit(code)


class Lab:
    """The parent of this process, with its servers and its threads."""

    def __init__(self, cores):
        self.pid, self.cores = os.getppid(), cores
        self.servers, self.threads = {}, collections.defaultdict(list)
        self.libc, self.seized, self.loops = ctypes.CDLL(None), set(), []
        for task in sorted(Path(f"/proc/{self.pid}/task").iterdir(), key=lambda it: int(it.name)):
            with contextlib.suppress(FileNotFoundError):
                name = (task / "comm").read_text().strip()
                wires = sum(it.startswith("wire") for it in self.threads)
                self.threads[f"wire{wires}" if name == "shaper" else "desks" + name].append(int(task.name))
                for child in map(int, (task / "children").read_text().split()):
                    words = Path(f"/proc/{child}/cmdline").read_text().split("\0")
                    if words[1:2] == ["serve"]:
                        self.servers[words[2]] = Child(child, self.pid)

    def stop(self, name):
        if name in self.servers:
            self.servers[name].send_signal(signal.SIGSTOP)
        # Only a tracer can stop one thread.
        for thread in self.threads.get(name, []):
            is_the_labs = os.path.exists(f"/proc/{os.getppid()}/task/{thread}")
            if is_the_labs and self.libc.ptrace(PTRACE_SEIZE, thread, None, None) == 0:
                self.seized.add(thread)
                self.libc.ptrace(PTRACE_INTERRUPT, thread, None, None)

    def resume(self, name):
        if name in self.servers:
            self.servers[name].send_signal(signal.SIGCONT)
        for thread in self.seized.intersection(self.threads.get(name, [])):
            self.seized.remove(thread)
            os.waitpid(thread, WAIT_FOR_THREADS)
            self.libc.ptrace(PTRACE_DETACH, thread, None, None)

    def pin(self, pattern, cores):
        for name, pid in [*((name, it.pid) for name, it in self.servers.items()), ("users", self.pid)]:
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    if re.search(pattern, name + "/" + (task / "comm").read_text().strip()):
                        os.sched_setaffinity(int(task.name), [self.cores[it] for it in cores] or self.cores)

    def crowd(self, core, count, seconds):
        loop = f"import os,time\nos.nice(-os.nice(0))\nt=time.time()\nwhile time.time()<t+{seconds}: pass"
        command = ["taskset", "-c", str(self.cores[core]), sys.executable, "-c", loop]
        self.loops += [subprocess.Popen(command) for _ in range(count)]

    def end_loops(self):
        for loop in self.loops:
            loop.kill()


def disturb(run, cores):
    began, lab, draw, events = time.monotonic(), Lab(cores), random.Random(run.seed), []
    with contextlib.suppress(PermissionError):
        os.nice(-15)
    for pattern, ms, share, start, until in run.stalls:
        for name in sorted(it for it in [*lab.servers, *lab.threads] if re.search(pattern, it)):
            at = start
            while (at := at + ms / 1e3 * (1 / share - 1) * draw.expovariate(1)) < until:
                events.append((at, lab.stop, name))
                at += ms / 1e3 * min(draw.expovariate(1), run.longest_stall)
                events.append((at, lab.resume, name))
    for pattern, allowed, start, until in run.pins:
        events += [(start, lab.pin, pattern, allowed), (until, lab.pin, pattern, [])]
    for core, count, start, until in run.crowds:
        events += [(start, lab.crowd, core, count, run.seconds), (until, lab.end_loops)]
    events.append((run.seconds, lab.end_loops))
    try:
        for at, act, *arguments in sorted(events, key=lambda it: it[0]):
            time.sleep(max(0, began + at - time.monotonic()))
            act(*arguments)
    finally:
        lab.end_loops()
        for name in lab.servers:
            lab.resume(name)


if __name__ == "__main__":
    disturb(Run(**json.loads(sys.argv[1])), json.loads(sys.argv[2]))
    Path(sys.argv[3]).touch()
