#!/usr/bin/env python3
# marks: timing slow; needs: root nft mkfs.ext4 /dev/loop-control
"""Tokyo has no member, and a secondary that has cached 100 files. That is stopped for 20 s, while the ring splits.
One other version has expired. Tokyo is then cut off, and reads those files. With --control the ring does not split."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# An exception gives exit code 1, so inside the namespaces another stands for the bug.
BUG_SHOWS = 41

if not os.environ.get("INSIDE"):
    with tempfile.TemporaryDirectory() as folder:
        command = ["unshare", "-mnpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv]
        code = subprocess.call(command, env={**os.environ, "INSIDE": folder})
    sys.exit({0: 0, BUG_SHOWS: 1}.get(code, 2))

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/promise-check")
from world import World, each, sh  # noqa: E402

top = Path(os.environ["INSIDE"])
sh(f"mkdir -p /run/netns && mount -t tmpfs none /run/netns && mount -t tmpfs none {top}")
world = World(top / "out", top, ["bergen", "boston", "hamburg", "lisbon", "tokyo"], ["tokyo"], [], 1.0)
secondary = world.servers[-1]


def end(code, words):
    print(words, flush=True)
    os._exit(code)


def una(*words):
    world.keel(top / "una", *words, site="hamburg", must=True)


def save(name, count, size):
    """Half of the files lie on each side of every split."""
    for half in "az":
        folder = top / name / half / name
        folder.mkdir(parents=True)
        for n in range(count // 2):
            (folder / str(n)).write_bytes(os.urandom(size))
    una("cp", "-r", f"{top}/{name}/", "keel://p/")


def can_read(n):
    address = f"keel://p/{'az'[n % 2]}/read/{n // 2}"
    return world.keel(top / "tom", "cat", "--max-stale", "1h", "--timeout", 4, address, site="tokyo")[0] == 0


def readable():
    return sum(each(can_read, range(100), 25))


def readable_when_cut_off():
    hosts = world.hosts.values()
    world.cut("c", [(a, b) for a in hosts for b in hosts if (a.site == "tokyo") != (b.site == "tokyo")])
    count = readable()
    world.cut("c", [])
    return count


time.sleep(4)
for name, site in [("una", "hamburg"), ("tom", "tokyo")]:
    invitation = top / f"{name}.invite"
    world.keel(world.admin, "admin", "invite", name, "--out", invitation, "--site", site, "--yes", must=True)
    world.keel(top / name, "login", invitation, site=site, must=True)
una("project", "create", "p")
una("share", "p", "tom")
save("read", 100, 20000)
save("other", 6000, 100)
una("project", "set", "p", "--keep-versions", 0, "--yes")
una("rm", "--yes", "keel://p/a/other/0")

for n, at in enumerate([None] if "--control" in sys.argv else ["p/m", "p/t"]):
    time.sleep(3)
    if readable() < 100 or readable_when_cut_off() < 100:
        end(2, "cannot tell: the cache was not warm")
    secondary.stop(signal.SIGTERM)
    if at:
        world.keel(world.admin, "admin", "split", "--at", at, "--yes", must=True)
    save(f"new{n}", 600, 100)
    time.sleep(18)
    secondary.start()
    time.sleep(24)
    world.keel(top / "tom", "ls", "--max-stale", "1h", "keel://p/a/", site="tokyo", must=True)
    if (left := readable_when_cut_off()) < 100:
        end(BUG_SHOWS, f"BUG: after its secondary's restart, Tokyo reads {left} of the 100 files that it had cached")
end(0, "OK: the cache outlived the restart")
