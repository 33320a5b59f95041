"""Copies folders in with one of `keel sync`, `aws s3 sync` and `rclone copy`, and out with another."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from record import digest, now_us, persist

PROJECT = "audit-folders"
SIZES = [0, 900, 4096, 65_537, 300_000]
IN_PARTS = 9 << 20  # The aws command cuts at 8 MiB.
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


def work(user, gateway, dice, until):
    """Gives the names of the folders that were copied in."""
    names = []
    while time.monotonic() < until:
        name, (first, second) = f"{dice.getrandbits(32):08x}", dice.sample(list(TOOLS), 2)
        with tempfile.TemporaryDirectory(dir=user.profile.parent) as local:
            for number, size in enumerate(dice.choices(SIZES, k=12) + [IN_PARTS] * (dice.random() < 0.2)):
                path = Path(local, f"run {number % 3}", f"größe+{number}")
                path.parent.mkdir(exist_ok=True)
                path.write_bytes(dice.randbytes(size))
            if persist(lambda: copy(user, gateway, "upload", first, name, Path(local))):
                names.append(name)
                download(user, gateway, second, name)
        time.sleep(2)
    return names
