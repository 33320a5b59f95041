#!/usr/bin/env python3
"""One run beyond the assumptions: saves are lost under load, and the runbook is followed. It needs root.

`losses.py KIND SEED OUT`, with the options of run.py. `check_losses.py OUT` judges the record.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import os
import re
import shutil
import time
import traceback
from pathlib import Path

import load as L
from readback import read_back
from world import Server, each

KINDS = {
    "all_restored": "every primary is put back to a backup, and the secondaries are not",
    "most_restored": "likewise, but for f primaries",
    "ransomed": "every server is put back, and the primaries' logs are moved out",
    "dropped": "a ring is recovered without the signers of its last saves, who then come back with all that they had",
}
SHARED = ("alpha", "firsts/shared")  # No split parts it from `first`.
AT_RISK_S = 12  # For this long, saves are made that no backup has.


class Loss(run.Run):
    # The checker judges which versions may be unreadable.
    tolerated = ["set-aside", "lacks the content of", "no server has the bytes of"]

    def restore(self, servers: list[Server], without_logs: bool) -> None:
        self.world.note("safe_until")
        each(Server.copy_disk, servers)
        time.sleep(AT_RISK_S)
        self.world.note("loss", servers=[server.name for server in servers])
        each(Server.stop, servers)
        reboots = self.rng.random() < 0.5
        each(lambda server: server.restore_disk(reboots), servers)
        for server in servers * without_logs:
            shutil.rmtree(server.data / "log", ignore_errors=True)
        each(Server.start, servers)
        time.sleep(self.rng.uniform(8, 15))  # A ring that went on by itself would fork now.
        self.recover()

    def all_restored(self) -> None:
        self.restore(self.live(), without_logs=False)

    def most_restored(self) -> None:
        self.restore(self.victims(99, self.rng)[self.f :], without_logs=False)

    def ransomed(self) -> None:
        self.restore(self.world.servers, without_logs=True)

    def dropped(self) -> None:
        world = self.world
        ring = self.load.owner.put(("alpha", "first"), L.make("alpha", 100))["cert"]["ring"]
        names = next(it["members"] for it in self.look()[1]["rings"] if it["ring"] == ring)
        # Sites with two primaries lose theirs first, so that four sites are left.
        members = sorted((world.hosts[name] for name in names), key=lambda it: f"{it.site}-p2" in world.hosts)
        behind, lost = members[: self.f], members[self.f :] + self.live(False)
        world.note("safe_until")
        each(Server.stop, behind)
        time.sleep(AT_RISK_S)
        world.note("loss", servers=[server.name for server in lost])
        each(Server.stop, lost)
        self.gone |= {server.name for server in lost}
        each(Server.start, behind)
        time.sleep(self.rng.uniform(2, 6))
        self.recover("--lost", ",".join(sorted(self.gone)))
        time.sleep(self.rng.uniform(0, 8))
        self.gone.clear()
        each(Server.start, lost)

    def recover(self, *words: str) -> None:
        if self.rng.random() < 0.5:
            self.order("recover", *words, interrupt=self.rng.uniform(5, 20))
        is_done = self.order("recover", *words, tries=3, limit=60 + self.fence())  # It waits 5 minutes for lost bytes.
        self.world.note("repeated", words=["recover", *words], ok=is_done)
        if not is_done:
            self.autopsy()
            raise run.Stuck
        self.world.note("recovered")
        self.try_rights("unconfirmed")
        self.confirm()
        self.try_rights("confirmed")

    def give_rights(self) -> None:
        """To a member, and to three whose rights a loss makes void: a guest, a member with an end, and a link."""
        world, owner = self.world, self.load.owner
        owner.put(SHARED, L.make("alpha", 100))
        self.holders = [L.User(world, name, world.sites[0]) for name in ("stayer", "visitor", "student", "link")]
        stayer, visitor, student = each(L.User.enrol, self.holders[:3])
        folder, link = "keel://alpha/firsts/", self.holders[3]
        for words in (["alpha", stayer.key], [folder, visitor.key], ["alpha", student.key, "--until", "1d"]):
            owner.insist("share", *words)
        made = owner.insist("link", "create", folder, "--web", "http://127.0.0.1:9300")[0]
        link.insist("link", "open", made["url"], link.profile, "--cluster", world.scratch / "made/founding.keel")
        self.try_rights("given")

    def try_rights(self, when: str) -> None:
        for user in self.holders:
            code = self.world.keel(user.profile, "cat", L.url(SHARED), site=user.site)[0]
            self.world.note("holder", user=user.name, when=when, exit=code)

    def confirm(self) -> None:
        """The owner confirms from a second machine, so that her own profile must still be told of the loss."""
        owner, second = self.load.owner, L.User(self.world, "owner's second", self.load.owner.site)
        shutil.copytree(owner.profile, second.profile, ignore=shutil.ignore_patterns("floors-*", "memory-*", "*.tmp"))
        names = [it["name"] for it in second.insist("project", "ls")]
        each(lambda name: second.insist("project", "confirm", name, "--yes"), names)

    def accept(self, user: L.User) -> None:
        line, said = user.run("accept", ("", ""), ["accept-loss"])
        user.done({**line, "accepted": [name for it in L.objects(said) for name in it["projects"]]})

    def play(self) -> None:
        world, load = self.world, self.load
        everyone = [*load.users, load.owner, load.guest]
        self.give_rights()
        if self.rng.random() < 0.5:
            self.order("split", "--at", f"{self.rng.choice(load.buckets)}/{self.rng.choice('ehmr')}")
        time.sleep(8)
        getattr(self, self.args.scenario)()
        self.calm("recovered")
        time.sleep(6)  # Those who saw a dropped save go on reading meanwhile.
        each(self.accept, self.rng.sample(load.users, 3))
        time.sleep(8)
        load.stop()
        each(self.accept, everyone)
        files = [(project, path) for project in load.buckets for path in L.REGISTERS]
        each(lambda file: load.owner.put(file, L.make(file[0], 100), last=True), files)
        self.calm("before the audit")
        time.sleep(6)
        for user in load.users:
            user.phase = "last"
        each(lambda user: [user.log(file, stale) for file in files for stale in (2, None)], load.users)
        world.note("audit_begins")
        each(Server.stop, world.servers)
        each(Server.cut_power, world.servers)
        world.note("set_aside", tags=sorted({tag for it in world.servers for tag in tags_in(it.data / "set-aside")}))
        each(Server.start, world.servers)
        self.calm("after the last power cut")
        read_back(world, load, self.rng.choice(world.sites))


def tags_in(folder: Path) -> set[str]:
    files = (path for path in folder.rglob("*") if path.is_file())
    return {tag.decode() for path in files for tag in re.findall(rb"KEELTAG([0-9a-f]{16})", path.read_bytes())}


def main() -> None:
    loss = Loss(*run.prepare(list(KINDS)))
    loss.load.start()
    try:
        loss.play()
    except run.Stuck:
        loss.load.stop()
    except Exception:
        loss.world.note("recorder_error", error=traceback.format_exc()[-1500:])
    os._exit(0)


if __name__ == "__main__":
    main()
