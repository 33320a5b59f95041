"""Users who run script.py again and again, by itself and as a job."""

import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

from load import Load, User
from mounts import Job
from world import Record, now

PACKAGE = Path(__file__).resolve().parents[2] / "crates/python/keel"


def install_package(folder: Path) -> None:
    shutil.copytree(PACKAGE, folder / "keel", ignore=shutil.ignore_patterns("*.so"))
    shutil.copy(Path(str(shutil.which("keel"))).with_name("libkeel_python.so"), folder / "keel/_native.abi3.so")


class Scripts:
    def __init__(self, load: Load, record: Record) -> None:
        self.load, self.record, self.packages = load, record, load.world.scratch / "packages"
        install_package(self.packages)
        faults, home = load.projects["alpha"]
        load.owner.insist("project", "create", "crowd", "--faults", faults, "--home", home)
        load.owner.insist("project", "set", "crowd", "--split-by-name", "yes")
        load.users[3].join(load.owner, "crowd")
        runs = [(0, "analyse", True), (2, "analyse", True), (1, "analyse", False), (3, "crowd", True)]
        self.jobs: list[Job] = [(self.run, it) for it in [*runs, (3, "crowd", False)]]

    def run(self, how: tuple[int, str, bool], rng: random.Random) -> None:
        user, (_, task, is_job), began = self.load.users[how[0]], how, now()
        job = ["keel", *["--timeout", "5"] * (task == "crowd"), "run", "--"] * is_job
        script = [sys.executable, "-B", str(Path(__file__).with_name("script.py")), task, str(rng.random())]
        own = {"KEEL_HOME": str(user.profile), "PYTHONPATH": str(self.packages), "AWS_EC2_METADATA_DISABLED": "true"}
        words = [*user.world.desks[user.site].enter, "timeout", "-s", "KILL", "240", *job, *script]
        who = {"phase": "run", "user": user.name, "key": user.key, "site": user.site, "stale": None}
        record = self.record if task == "crowd" else user.world.record
        with (
            open(user.world.out / "scripts.txt", "a") as log,
            subprocess.Popen(words, env={**os.environ, **own}, stdout=subprocess.PIPE, stderr=log) as process,
        ):
            for line in map(json.loads, process.stdout or []):
                record.add({**line, **who, **({"job_began": began} if is_job else {})})
        if process.returncode and not (is_job and process.returncode == 5):
            raise RuntimeError(f"{task} exited with {process.returncode}; see scripts.txt")

    def audit(self, auditor: User) -> None:
        auditor.join(self.load.owner, "crowd")
        names = [it["path"] for it in auditor.insist("ls", "-r", "keel://crowd/") if "version" in it]
        self.record.add({"op": "crowd", "names": names, "t0": now(), "t1": now()})
