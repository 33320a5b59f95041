"""The audit: a new user with no memory reads back every file's log, and every version."""

import json
import os
import subprocess
import sys
from collections.abc import Callable

from eras import Line
from load import FOLDERS, REGISTERS, Load, User, objects, url
from world import World, each

File = tuple[str, str]

LOST = 7  # The exit code for bytes that are gone. Asking again would only take time.


def persist(attempt: Callable[..., Line], *arguments: object) -> Line:
    tries = (attempt(*arguments) for _ in range(3))
    return next((line for line in tries if line["outcome"] != "failed" or line["exit"] == LOST), {})


def read_back(world: World, load: Load, site: str) -> None:
    auditor = User(world, "auditor", site, "audit").pin()
    each(lambda project: auditor.join(load.owner, project), load.projects)
    files = {
        (project, path)
        for project in load.projects
        for deleted in (False, True)
        for path, _ in persist(auditor.list, project, None, deleted).get("listed", [])
    }
    with open(world.out / "record.jsonl") as record:
        sent = (line for line in map(json.loads, record) if line["op"] in ("put", "delete", "edit"))
        files |= {(line["project"], line["path"]) for line in sent}
    named = [file for file in files if not file[1].endswith("/")]
    logs = each(lambda file: persist(auditor.log, file, 3600), named, 12)
    versions = [
        (file, number)
        for file, log in zip(named, logs, strict=True)
        for number, deleted, *_ in log.get("logged", [])
        if not deleted
    ]
    each(lambda version: persist(auditor.get, version[0], 3600, version[1]), versions, 12)
    if load.bulk:
        auditor.join(load.owner, "bulk")
        each(lambda folder: persist(auditor.copy_out, folder), FOLDERS)
    cluster = auditor.insist("whoami")[0]["cluster"]
    ends = [(project, path) for project in load.projects for path in (REGISTERS[0], REGISTERS[-1])]
    each(lambda file: certify(auditor, cluster, file), ends, 6)
    world.note("audit_ends")


def certify(auditor: User, cluster: str, file: File) -> None:
    path = auditor.home / os.urandom(4).hex()
    line, out = auditor.run("certificate", file, ["certificate", "export", url(file), path])
    if line["exit"] == 0:
        line["version"] = objects(out)[0]["version"]
        line["check"] = auditor.world.keel(auditor.profile, "certificate", "check", path)[0]
        if verifier := os.environ.get("KEEL_VERIFIER"):
            done = subprocess.run([sys.executable, "-B", verifier, path, cluster], capture_output=True, text=True)
            line["verifier"] = [done.returncode, (done.stdout + done.stderr)[-300:] if done.returncode else ""]
    auditor.done(line)
