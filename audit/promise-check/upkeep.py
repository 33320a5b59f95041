#!/usr/bin/env python3
"""Probes of the features across an upgrade and a loss, and of disks, quotas and restarts. They need what weather.py
needs, and `old_files` needs KEEL_EARLIER, as upgrade.py does.

`upkeep.py NAME OUT`. With `--doctored`, each spoils its own situation, and the exit code is 0 only if every rule fails.
"""

import probes  # First, since it enters the private namespaces.

# isort: split

import hashlib
import os
import re
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from cases import attempt, attributes, conclude, contents, fill, must, rule, some_files, soon, start
from cases_of_folders import fsync, furnish, mount
from cases_of_programs import Outsider, python
from edges import healthy, project, rng, users
from load import User
from probes import DOCTORED, SIX, cluster, keel, members, shaken
from scripts import install_package
from world import Server, each, sh


def fetch(user: User, address: str) -> Path:
    attempt(user, "cp", "-r", address, folder := Path(user.home, os.urandom(4).hex()))
    return folder


def restart(servers: list[Server]) -> None:
    each(Server.stop, servers)
    each(Server.cut_power, servers)
    each(Server.start, servers)


def old_files() -> None:
    """P97: what an earlier release saved works with every feature that came later."""
    path = os.environ["PATH"]
    os.environ["PATH"] = os.environ["KEEL_EARLIER"] + os.pathsep + path
    w = cluster(secondaries=SIX[:2])
    (ann,) = users(w, "bergen", "ann")
    ring, first = project(ann, "old"), furnish(local := ann.home / "tree")
    must(ann, "sync", local, "keel://old/t")
    time.sleep(4)
    then = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(4)
    must(ann, "sync", fill(local, some_files()), "keel://old/t")
    must(ann, "cp", "-r", local, "keel://old/release")
    must(ann, "rm", "keel://old/first")
    keel(None, "admin", "split", "--at", "old/t/m")
    latest = {it["path"]: it["version"] for it in must(ann, "ls", "-r", "keel://old/") if "version" in it}
    second, large = attributes(local), (local / "z/large").read_bytes()

    os.environ["PATH"] = path
    install_package(w.scratch / "packages")
    for _ in range(3):
        restart(w.servers)
        time.sleep(rng.uniform(0, 2.5))
    healthy(w.servers)
    if DOCTORED:
        must(ann, "cp", "-", "keel://old/t/z/large")
        must(ann, "rm", "--erase-version", 1, "keel://old/t/a")

    def use() -> None:
        events = must(ann, "watch", "keel://old/", "--once", "--since", "start")
        shown = {it["path"]: it["version"] for it in events if "path" in it}
        rule("P140 the feed has each old file", {**latest, "first": 2}.items() - shown.items(), set())
        ann.insist("snapshot", "create", "keel://old", "s")  # Once the rings have the new rules.
        rule("P120 a time before the upgrade", attributes(fetch(ann, f"keel://old@{then}/t")), first)
        rule("P114 Python reads an old file", python(ann, "digest", "old/t/z/large"), hashlib.sha256(large).hexdigest())
        rule("P185 so does an outsider", Outsider(ann, "keel://old/t").get("/old/t/z/large"), (200, large))
        mount(ann, "keel://old/t", top := ann.home / "mounted")
        rule("P106 a mount shows the old tree", attributes(top), second)
        with open(top / "z/large", "ab") as file:
            file.write(b"more")
        fsync(top)
        must(ann, "unmount", top)
        rule("P100 and appends to it", contents(fetch(ann, "keel://old/t"))["z/large"], large + b"more")
        events = must(ann, "watch", "keel://old/", "--once", "--since", events[-1]["cursor"])
        changes = [(it["path"], it["version"]) for it in events if "path" in it]
        rule("P140 the feed goes on", changes, [("t/z/large", 3)])
        watch = start(ann, "keel", "sync", "--watch", "keel://old/t", local)
        soon("P190 a watch takes over an old sync", (local / "z/large").read_bytes, large + b"more")
        watch.kill()
        files = {**some_files(), "new": b"new"}
        must(ann, "publish", "--yes", *["--exclude=a"] * DOCTORED, fill(ann.home / "r", files), "keel://old/release")
        rule("P129 a publication replaces old files", contents(fetch(ann, "keel://old/release")), files)
        must(ann, "rm", "-r", "--yes", "keel://old/")
        must(ann, "project", "set", "old", "--keep-versions", 0, "--yes")

    shaken(members(ring), use)
    for _ in range(3):
        w.skip(3700)
        time.sleep(8)
    each(Server.wipe, [it for it in w.servers if not it.primary])
    restart(w.servers)
    rule("P122 a snapshot keeps old files from the collector", attributes(fetch(ann, "keel://old@s/t")), second)
    conclude()


def lost_snapshot() -> None:
    """P123, P140, P190: a recovery drops a snapshot, and a save that a watcher and a mirror have seen."""
    w = cluster([*SIX, "singapore", "tokyo"], [])
    ann, bob, cy = users(w, "bergen", "ann", "bob", "cy")
    *signers, behind = members(project(ann, "p", bob, cy))
    time.sleep(2)
    if not DOCTORED:
        behind.stop()
    must(ann, "cp", "-", "keel://p/dropped", content=b"dropped")
    must(ann, "snapshot", "create", "keel://p", "s")
    since = ["watch", "keel://p/", "--once", "--since", must(bob, "watch", "keel://p/", "--once")[-1]["cursor"]]
    mirror = ["keel", "sync", "--watch", "--delete", "keel://p", copy := cy.home / "copy"]
    watch = start(cy, *mirror)
    while watch.poll() is None and not (copy / "dropped").exists():
        time.sleep(0.1)
    time.sleep(3)
    each(Server.stop, signers)
    behind.start()
    time.sleep(2)
    keel(None, "admin", "recover", "--lost", ",".join(it.name for it in signers))
    must(ann, "accept-loss")
    must(ann, "project", "confirm", "p", "--yes")
    must(ann, "cp", "-", "keel://p/later", content=b"later")
    if DOCTORED:
        must(ann, "rm", "keel://p/dropped")
    rule("P123 a lost snapshot gives no files", attempt(ann, "ls", "-r", "keel://p@s/"), (3, []))
    rule("P94 the watcher is told", attempt(bob, *since)[0], 7)
    soon("P94 and so is the mirror", watch.poll, 7)
    watch.kill()
    each(lambda user: must(user, "accept-loss"), [bob, cy])
    events = [it.get("path") or it["event"] for it in must(bob, *since) if it["event"] != "cursor"]
    rule("P140 the feed begins anew", [events[0], *sorted(events[1:])], ["reset", "first", "later"])
    start(cy, *mirror)
    every = {name: name.encode() for name in ("first", "dropped", "later")}
    soon("P99 the mirror goes on, and keeps the last copy", lambda: contents(copy), every)
    time.sleep(3)
    rule("P99 the mirror goes on, and keeps the last copy", contents(copy), every)
    conclude()


def content_disks() -> None:
    """P150, P151: content moves to another folder between power cuts, and then one member loses that folder."""
    w = cluster(SIX[:4], [], wan=0)
    (ann,) = users(w, "bergen", "ann")
    project(ann, "p")
    files = {str(n): os.urandom(4_000_000) for n in range(30)}
    must(ann, "cp", "-r", fill(ann.home / "files", files), "keel://p/f")
    each(Server.stop, w.servers)
    for it in w.servers:
        (it.folder / "disk").mkdir()
        settings = it.folder / "server.toml"
        settings.write_text(f'content_folders = ["{it.folder}/disk"]\n{settings.read_text()}')
        sh(f"sync -f {it.folder}")
    for _ in range(6):
        restart(w.servers)
        time.sleep(rng.uniform(0.3, 2))

    def has_moved() -> bool:
        sizes = (sum(path.stat().st_size for path in (it.folder / "disk").rglob("*")) for it in w.servers)
        return min(sizes) > sum(map(len, files.values()))

    def missing() -> list[str]:
        attempt(ann, "cp", "-r", "--max-stale", "1h", "keel://p/f", folder := ann.home / os.urandom(4).hex())
        return [name for name, _ in files.items() - contents(folder).items()]

    if DOCTORED:
        files["unsent"] = bytes(200_000_000)
    soon("P151 the content moves", has_moved, True)
    healthy(w.servers)
    rule("P151 and none is lost", missing(), [])
    one, *others = w.servers
    one.stop()
    if not DOCTORED:
        sh(f"rm -r {one.folder}/disk && mkdir {one.folder}/disk")
    done = subprocess.run(["timeout", "20", *one.enter, "keel", "serve", one.folder], capture_output=True, text=True)
    print(done.stderr)
    rule(
        "P150 it refuses to start, and names the disk",
        (done.returncode, f"{one.folder}/disk" in done.stderr),
        (1, True),
    )
    for marker in set(re.findall(r"data/content/[\w.-]*\w", done.stderr)):
        (one.folder / marker).unlink()
    one.start()
    soon("P150 it fetches what was there", has_moved, True)
    healthy(w.servers)
    each(Server.stop, others)
    rule("P150 and serves it alone", missing(), [])
    conclude()


def mixed_up() -> None:
    """P202, P203: a server is given another's folder, and a user goes on from the backup of her key."""
    w = cluster(SIX[:4], [], wan=0)
    (ann,) = users(w, "bergen", "ann")
    project(ann, "p", flags=["--private", "--no-recovery-key"])
    one, other = w.servers[:2]
    each(Server.stop, [one, other])
    if not DOCTORED:
        sh(f"rm -r {one.data} && cp -a {other.data} {one.data}")
    other.start()
    before = attributes(one.data)
    code = subprocess.run(["timeout", "10", *one.enter, "keel", "serve", one.folder]).returncode
    rule("P202 it refuses the folder, and leaves it alone", (code, attributes(one.data) == before), (1, True))
    must(users(w, "bergen", "bob")[0] if DOCTORED else ann, "back-up-key", backup := ann.home / "key")
    must(again := User(w, "again", "boston"), "login", "--backup", backup)
    rule("P203 the backup opens her private project", contents(fetch(again, "keel://p/")), {"first": b"first"})
    conclude()


def ok_to_stop() -> None:
    """P192: while one primary is down, the command is asked about each other."""
    w = cluster(SIX + SIX[:2], [])
    healthy(w.servers)
    rings = [it["members"] for it in probes.status()[1]["rings"]]
    down = min(w.servers, key=lambda it: sum(it.name in ring for ring in rings))
    if not DOCTORED:
        down.stop()
    for it in (it for it in w.servers if it is not down):
        wanted = 8 if any({it.name, down.name} <= set(ring) for ring in rings) else 0
        rule("P192 it counts who is down", keel(None, "admin", "ok-to-stop", it.name)[0], wanted)
    conclude()


def counted() -> None:
    """P181, P182: what names and a growing file count against a quota, while members lose power."""
    w = cluster(SIX[:4], [])
    (ann,) = users(w, "bergen", "ann")
    ring, step = project(ann, "p"), 2_000_000
    must(ann, "project", "set", "p", "--quota", "1GB")

    def used() -> int:
        return int(must(ann, "project", "show", "p")[0]["used_bytes"])

    def count() -> None:
        data = b""
        for _ in range(5):
            before, data = used(), os.urandom(len(data) + step) if DOCTORED else data + os.urandom(step)
            must(ann, "cp", fill(ann.home, {"log": data}) / "log", "keel://p/log")
            rule("P182 a growing file counts its new chunks", used() - before < step + 1.1 * 2**20, True)
        if DOCTORED:
            must(ann, "rm", "keel://p/log")
        for version in rng.sample(range(1, 5 + DOCTORED), 4 + DOCTORED):
            must(ann, "rm", "--erase-version", version, "keel://p/log")
            rule("P182 and all that is kept", used() >= len(data), True)
        must(ann, "project", "set", "p", "--quota", "1GB" if DOCTORED else f"{used() + 1000}B")
        empty = fill(ann.home / "empty", {f"{n:0200}": b"" for n in range(400)})
        rule("P181 empty files fill a quota", attempt(ann, "cp", "-rk", empty, "keel://p/e")[0], 6)
        rule("P181 and can be deleted then", attempt(ann, "rm", "-r", "--yes", "keel://p/e" + "x" * DOCTORED)[0], 0)

    shaken(members(ring), count)
    conclude()


if __name__ == "__main__":
    probes.main(globals())
