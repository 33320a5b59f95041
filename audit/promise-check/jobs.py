#!/usr/bin/env python3
"""Probes of whole jobs under faults: other tools' copies, restores, removals and a recovery. It needs root.

`jobs.py NAME OUT [--doctored]`. With `--doctored`, each spoils its own situation, and must fail. CHECK_SEED seeds their
choices. `other_tools` needs `aws` and `rclone` on the path.
"""

import probes  # First, since it enters the private namespaces.

# isort: split

import itertools
import os
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

import load as L
from edges import project, quietly, rng, s3_code, users
from probes import DOCTORED, SIX, cluster, expect, keel, members, ring_of, shaken, status
from world import Server, each

SIZES = [0, 900, 4096, 65_537, 300_000]
IN_PARTS = 9 << 20  # The aws command cuts at 8 MiB.
STAMP_MARGIN_S = 4  # A ring's time may be 3 s off.
TOOLS = {
    "keel": (["keel", "sync"], "keel://"),
    "aws": (["aws", "s3", "sync"], "s3://"),
    "rclone": (["rclone", "copy"], "keel:"),
}


def contents(folder: Path) -> dict[Path, bytes]:
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def other_tools() -> None:
    """P63, P71: what one tool copies in, every other copies out unchanged, while members lose power."""
    w = cluster(secondaries=SIX[:2])
    (ann,) = users(w, "bergen", "ann")
    ring, gateway = project(ann, "p"), L.Gateway(ann, 9000)
    remote = {"TYPE": "s3", "PROVIDER": "Other", "ENV_AUTH": "true", "ENDPOINT": f"http://{gateway.address}"}
    environment = {**os.environ, **gateway.environment, "KEEL_HOME": str(ann.profile)}
    environment |= {f"RCLONE_CONFIG_KEEL_{key}": value for key, value in remote.items()}
    environment |= {"RCLONE_CONFIG": os.devnull, "AWS_EC2_METADATA_DISABLED": "true"}

    def copy(tool: str, *ends: Path | str) -> int:
        command, scheme = TOOLS[tool]
        places = [end if isinstance(end, Path) else scheme + end for end in ends]
        return subprocess.run([*w.desks["bergen"].enter, *command, *places], env=environment, timeout=300).returncode

    def copies() -> None:
        for first, second in itertools.permutations(TOOLS, 2):
            local, back = ann.home / f"{first}-{second}", ann.home / f"{first}-{second}-back"
            for number, size in enumerate([*rng.choices(SIZES, k=12), IN_PARTS]):
                (path := local / f"run {number % 3}" / f"größe+{number}").parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(rng.randbytes(size))
            codes = [copy(first, local, f"p/{local.name}")]
            if DOCTORED:
                keel(ann, "rm", f"keel://p/{local.name}/run 0/größe+0")
            codes.append(copy(second, f"p/{local.name}", back))
            expect("P63/P71", codes == [0, 0] and contents(back) == contents(local), f"in by {first}, out by {second}")

    shaken(members(ring), copies)


def restores() -> None:
    """P60: `restore -r --at --delete` leaves a folder as it was at that moment, while members lose power."""
    w = cluster(secondaries=SIX[:2])
    (ann,) = users(w, "bergen", "ann")
    ring = project(ann, "p")

    def restore(name: str) -> None:
        local, back, remote = ann.home / name, ann.home / f"{name}-back", f"keel://p/{name}"
        local.mkdir()
        for number in range(150):
            (local / f"file-{number}").write_bytes(rng.randbytes(rng.choice(SIZES[:3])))
        ann.insist("sync", local, remote)
        then = contents(local)
        time.sleep(STAMP_MARGIN_S)
        moment = datetime.now(UTC).isoformat()
        time.sleep(STAMP_MARGIN_S)
        for number in rng.sample(range(150), 20):
            (local / f"file-{number}").unlink()
        for number in rng.sample(range(180), 60):
            (local / f"file-{number}").write_bytes(rng.randbytes(900))
        ann.insist("sync", "--delete", local, remote)
        code = keel(ann, "restore", "-r", "--at", moment, *["--delete"] * (not DOCTORED), remote)[0]
        ann.insist("sync", remote, back)
        expect("P60", code == 0 and contents(back) == then, f"{name} is as it was at that moment")

    shaken(members(ring), lambda: each(restore, ["a", "b", "c"], 1))


def removals() -> None:
    """P61: a removal races with a save, and may be killed, while members lose power. The project is whole or gone."""
    w = cluster(secondaries=SIX[:2])
    (ann,) = users(w, "bergen", "ann")
    ring, races = project(ann, "p"), {}

    def race(name: str) -> None:
        ann.insist("project", "create", name, "--faults", 1, "--home", "bergen")
        limit, delay = rng.choice([200, rng.uniform(0, 1.5)]), rng.uniform(0, 1)

        def save() -> object:
            time.sleep(delay)
            return keel(ann, "cp", "-", f"keel://{name}/file", content=name.encode())[0]

        races[name] = each(lambda job: job(), [lambda: keel(ann, "project", "rm", name, limit=limit)[0], save])

    shaken(members(ring), lambda: each(race, [f"doomed{n}" for n in range(16)], 1))
    listed = {it["name"] for it in ann.insist("project", "ls")}
    for name, (removed, saved) in races.items():
        is_kept = keel(ann, "cat", f"keel://{name}/file")[:2] == (0, name)
        takes_saves = keel(ann, "cp", "-", f"keel://{name}/later")[0] == 0 and not DOCTORED
        expect("P61", saved != 0 or is_kept, f"the save to {name} ({saved}) is not lost with its project")
        is_sound = takes_saves == (name in listed) and not (removed == 0 and name in listed)
        expect("P61", is_sound, f"after its removal ({removed}), {name} is whole or gone")


def closings() -> None:
    """P61, P98: `DeleteBucket` races with a save and `project restore` is killed, while members lose power."""
    w = cluster(secondaries=SIX[:2])
    ann, bob = users(w, "bergen", "ann", "bob")
    ring, s3 = project(ann, "p"), L.Gateway(ann, 9000).s3

    def close_and_restore(name: str) -> None:
        # S3 deletes only a bucket that it has created.
        s3_code(s3.create_bucket, Bucket=name)
        ann.insist("project", "create", name)
        bob.join(ann, name)
        saves = [bob.put((name, path), data := L.make(name, rng.choice(SIZES[1:]))) | {"data": data} for path in "aazz"]
        if rng.random() < 0.5:
            keel(None, "admin", "split", "--at", f"{name}/m")
        ann.insist("rm", "-r", f"keel://{name}")
        delay = rng.choice([None, rng.uniform(0, 1)])

        def save() -> None:
            if delay is not None:
                time.sleep(delay)
                saves.append(bob.put((name, "late"), data := L.make(name, 900)) | {"data": data})

        each(lambda job: job(), [lambda: s3_code(s3.delete_bucket, Bucket=name), save])
        if name not in {it["name"] for it in ann.insist("project", "ls")}:
            expect("P61", all(it["path"] != "late" or it["exit"] for it in saves), "a save cancels a removal")
            expect("P98", keel(bob, "cat", "--version", 1, f"keel://{name}/a")[0] == 3, "a removed project is not read")
            expect("P98", keel(bob, "project", "restore", name)[0] != 0, "a writer cannot restore it")
            keel(ann, "project", "restore", name, limit=rng.uniform(0.1, 1.5))
            keel(ann, "project", "restore", name)
        if DOCTORED:
            keel(ann, "rm", "--erase-version", 1, f"keel://{name}/a")
        for line in (it for it in saves if it["exit"] == 0):
            got = quietly(bob, "cat", "--version", line["version"], f"keel://{name}/{line['path']}")
            expect("P98", got[:2] == (0, line["data"]), f"{name}/{line['path']} is there: {got[0]} {got[2]}")
        expect("P98", all(keel(bob, "cp", "-", f"keel://{name}/{path}")[0] == 0 for path in "az"), "it takes saves")

    shaken(members(ring), lambda: each(close_and_restore, [f"bucket{n}" * 2 for n in range(12)], 4))


def stalled_recovery() -> None:
    """P14: two of seven members are lost, and a third hears only the operator. A quorum answers, so none is dropped."""
    w = cluster([*SIX, "singapore", "tokyo"], SIX[:2])
    (ann,) = users(w, "bergen", "ann")
    ann.insist("project", "create", "p", "--faults", 2, "--home", "bergen")
    keel(ann, "cp", "-", "keel://p/first", content=b"first")
    ring = ring_of(ann, "keel://p/first")
    *lost, unheard = [server for server in members(ring) if server.site != "bergen"][:3]
    each(Server.cut_power, lost + [unheard] * DOCTORED)
    w.cut("unheard", [(unheard, server) for server in w.servers])
    expect("the probe", keel(ann, "--timeout", 12, "cp", "-", "keel://p/stalled")[0] == 5, "the ring is stalled")
    said = keel(None, "admin", "recover", "--ring", ring, "--lost", ",".join(s.name for s in lost), limit=30)[1]
    expect("the probe", f"ring {ring} " in said, "the ring is in the plan of the recovery")
    w.cut("unheard", [])
    code = keel(None, "admin", "recover", "--lost", ",".join(s.name for s in lost + [unheard] * DOCTORED))[0]
    expect("P86", code == 0 and keel(ann, "cp", "-", "keel://p/later")[0] == 0, "it saves again")
    shape = next((it["faults"], len(it["members"])) for it in status()[1]["rings"] if it["ring"] == ring)
    expect("P14", shape == (2, 7), f"it still has f = 2 and seven members: {shape}")
    expect("P2", keel(ann, "cat", "keel://p/first")[:2] == (0, "first"), "and its file")


if __name__ == "__main__":
    probes.main(globals())
