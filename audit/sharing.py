"""A private project, a project that is shared with a group, and one under a quota, each used while its members change.

Content carries a mark, so that `search` can look for plain text on the servers' disks afterwards.
"""

import errno
import hashlib
import json
import os
import random
import struct
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import orders
from record import DENIED, MAX_STALE_S, PATHS, insist, keel, now_us, url

PRIVATE, GROUPED, CAPPED = "audit-private", "audit-group", "audit-capped"
GROUP, CAP_BYTES = "auditors", 1_000_000
MARKS = {"private": b"<private text of the audit>", "public": b"<public text of the audit>"}
ENDS = PATHS[0], PATHS[-1]  # A split of the project puts these in different rings.
PIECE_BYTES = 64 << 20


class MarkedDice(random.Random):
    """Every KiB of its bytes begins with the private mark, if there is room."""

    def randbytes(self, n):
        content, mark = bytearray(super().randbytes(n)), MARKS["private"]
        for start in range(0, n - len(mark), 1024):
            content[start : start + len(mark)] = mark
        return bytes(content)


def change_the_key(operator, owner, guest, until):
    """After each `unshare`, the guest tries to save, and to read what the owner has saved since."""
    files = [(PRIVATE, path) for path in ENDS]
    while time.monotonic() < until:
        if operator.order("unshare", PRIVATE, guest.key, op="new_key"):
            for file in files:
                guest.update(file, MARKS["private"], without_right=True)
                if (saved := owner.update(file, MARKS["private"]))["outcome"] == "ok":
                    guest.read(file, MAX_STALE_S[-1], saved["version"], without_key=True)
        if operator.order("share", PRIVATE, guest.key, "--right", "write"):
            for file in files:
                guest.update(file, MARKS["private"])
                guest.read(file)


def note_generations(owner):
    """Records which key each private version is encrypted under, as its exported certificate shows to anyone."""

    def note(entry):
        file, version, request = entry
        line = {**owner.begin("generation", file), "version": version, "start_us": now_us(), "outcome": "failed"}
        with tempfile.TemporaryDirectory(dir=owner.profile.parent) as folder:
            insist(owner.profile, "certificate", "export", "--version", version, url(file), Path(folder, "proof"))
            proof = bytes.fromhex(Path(folder, "proof").read_text().partition("\n")[2])
        # The version's fields are in docs/certificate.md. An envelope follows its length, and begins with its generation.
        _, label, rest = proof.partition(bytes.fromhex(request))[2].partition(b"envelope")
        if label:
            line.update(outcome="ok", generation=struct.unpack_from("<II", rest)[1])
        owner.history.add({**line, "end_us": now_us()})

    logs = {path: map(json.loads, insist(owner.profile, "log", url((PRIVATE, path))).splitlines()) for path in PATHS}
    entries = [((PRIVATE, path), it["version"], it["request"]) for path, log in logs.items() for it in log if not it["deleted"]]
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(note, entries))


def enrol(operator, user):
    invitation = operator.folder / f"{user.name}.invite"
    operator.order("admin", "invite", user.name, "--out", invitation)
    insist(user.profile, "login", invitation, "--site", user.site)
    user.key = json.loads(insist(user.profile, "whoami"))["key"]


def join_and_leave(operator, manager, member, until):
    """The member's only right is the group's. Once `group add` or `group remove` has succeeded, it holds in every ring."""
    enrol(operator, manager)
    enrol(operator, member)
    operator.order("admin", "group", GROUP, "--manager", manager.key)
    operator.order("share", GROUPED, f"@{GROUP}", "--right", "write")
    managing = orders.Operator(manager.profile, operator.folder, operator.history)
    while time.monotonic() < until:
        for verb in ("add", "remove"):
            if managing.order("group", verb, GROUP, member.key):
                for path in ENDS:
                    member.update((GROUPED, path), MARKS["public"], without_right=verb == "remove")


def fill_the_quota(operator, rng, until):
    """Saves three files at a time, at a rate that would pass the administrators' quota in the middle of the storm."""

    def save(path, content):
        line = {"op": "capped_save", "by": "sharing", "project": CAPPED, "size": len(content), "cap": CAP_BYTES, "start_us": now_us()}
        code, _, error = keel(operator.owner, "cp", "-", url((CAPPED, path)), content=content)
        outcome = {0: "ok", DENIED: "refused"}.get(code, "unknown")
        operator.history.add({**line, "end_us": now_us(), "outcome": outcome, "error": error[-400:]})

    if operator.order("admin", "set-quota", CAPPED, f"{CAP_BYTES}B"):
        with ThreadPoolExecutor() as pool:
            while time.monotonic() < until:
                list(pool.map(save, rng.sample(PATHS, 3), [rng.randbytes(15_000) for _ in range(3)]))
                time.sleep(1)


def search(path):
    """Gives a line that says which marks are in a file, as content or as the ETag in a version's metadata."""
    wanted = {f"{kind} content": mark for kind, mark in MARKS.items()}
    wanted |= {f"{kind} metadata": hashlib.md5(mark).hexdigest().encode() for kind, mark in MARKS.items()}
    line, found, size = {"op": "search", "by": "sharing", "path": str(path), "start_us": now_us()}, set(), 0
    for piece in pieces(path, overlap=max(map(len, wanted.values()))):
        found |= {name for name, text in wanted.items() if name not in found and text in piece}
        size += len(piece)
    return {**line, "end_us": now_us(), "outcome": "ok", "found": sorted(found), "size": size}


def pieces(path, overlap):
    """The bytes of a sparse file, without its holes."""
    with open(path, "rb") as file:
        start = 0
        while True:
            try:
                start = os.lseek(file.fileno(), start, os.SEEK_DATA)
            except OSError as error:
                if error.errno == errno.ENXIO:
                    return
                raise
            length = min(PIECE_BYTES, os.lseek(file.fileno(), start, os.SEEK_HOLE) - start)
            yield os.pread(file.fileno(), length + overlap, start)
            start += length
