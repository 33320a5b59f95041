"""Copies folders in with one of `keel sync`, `aws s3 sync` and `rclone copy`, and out with another."""

import json
import os
import subprocess
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

from record import digest, keel, now_us, persist

PROJECT, RESTORED = "audit-folders", "audit-restored"
SIZES = [0, 900, 4096, 65_537, 300_000]
IN_PARTS = 9 << 20  # The aws command cuts at 8 MiB.
BULK_FILES = 150  # Saved at once, they make blocks that are heavy enough for a primary's worker threads.
STAMP_MARGIN_S = 4  # A ring's time may be 3 s off.
TOOLS = {
    "keel": (["keel", "sync"], "keel://"),
    "aws": (["aws", "s3", "sync"], "s3://"),
    "rclone": (["rclone", "copy"], "keel:"),
}


def fingerprint(folder):
    files = sorted(path for path in folder.rglob("*") if path.is_file())
    return digest(json.dumps([[str(path.relative_to(folder)), digest(path.read_bytes())] for path in files]).encode())


def copy(user, gateway, op, tool, name, local):
    command, scheme = TOOLS[tool]
    remote = f"{scheme}{PROJECT}/{name}"
    rclone = {"TYPE": "s3", "PROVIDER": "Other", "ENV_AUTH": "true", "ENDPOINT": gateway.environment["AWS_ENDPOINT_URL"]}
    environment = {**os.environ, **gateway.environment, "KEEL_HOME": str(user.profile)}
    environment.update({f"RCLONE_CONFIG_KEEL_{key}": value for key, value in rclone.items()})
    line = {**user.begin(op, (PROJECT, name), tool), "start_us": now_us()}
    ends = [local, remote] if op == "upload" else [remote, local]
    done = subprocess.run([*command, *ends], env=environment, capture_output=True, text=True, timeout=300)
    line.update(end_us=now_us(), outcome="failed" if done.returncode else "ok", hash=fingerprint(local))
    if done.returncode:
        line["error"] = done.stderr[-400:]
    user.history.add(line)
    return line


def download(user, gateway, tool, name):
    with tempfile.TemporaryDirectory(dir=user.profile.parent) as local:
        return copy(user, gateway, "download", tool, name, Path(local))


def work(user, gateway, rng, until):
    """Gives the names of the folders that were copied in."""
    names = []
    while time.monotonic() < until:
        name, (first, second) = f"{rng.getrandbits(32):08x}", rng.sample(list(TOOLS), 2)
        with tempfile.TemporaryDirectory(dir=user.profile.parent) as local:
            for number, size in enumerate(rng.choices(SIZES, k=12) + [IN_PARTS] * (rng.random() < 0.2)):
                path = Path(local, f"run {number % 3}", f"größe+{number}")
                path.parent.mkdir(exist_ok=True)
                path.write_bytes(rng.randbytes(size))
            if persist(lambda: copy(user, gateway, "upload", first, name, Path(local))):
                names.append(name)
                download(user, gateway, second, name)
        time.sleep(2)
    return names


def restore_to_a_moment(user, rng, until):
    """Saves a folder, changes it, and has `keel restore -r --at` bring it back. A round ends early if a sync fails."""

    def succeeds(*words):
        return keel(user.profile, *words)[0] == 0

    while time.monotonic() < until:
        name = f"{rng.getrandbits(32):08x}"
        remote = f"keel://{RESTORED}/{name}"
        with tempfile.TemporaryDirectory(dir=user.profile.parent) as scratch:
            local, back = Path(scratch, "local"), Path(scratch, "back")
            local.mkdir()
            for number in range(BULK_FILES):
                Path(local, f"file-{number}").write_bytes(rng.randbytes(rng.choice(SIZES[:3])))
            line = {**user.begin("restored_folder", (RESTORED, name)), "sent": fingerprint(local)}
            if not succeeds("sync", local, remote):
                continue
            time.sleep(STAMP_MARGIN_S)
            moment = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
            time.sleep(STAMP_MARGIN_S)
            for number in rng.sample(range(BULK_FILES), 20):
                Path(local, f"file-{number}").unlink()
            for number in rng.sample(range(BULK_FILES + 30), 60):
                Path(local, f"file-{number}").write_bytes(rng.randbytes(900))
            if not succeeds("sync", "--delete", local, remote):
                continue
            line["start_us"] = now_us()
            steps = [["restore", "-r", "--at", moment, "--delete", remote], ["sync", remote, back]]
            done = all(any(succeeds(*words) for _ in range(3)) for words in steps)
            user.history.add({**line, "end_us": now_us(), "outcome": "ok" if done else "failed", "hash": fingerprint(back)})
