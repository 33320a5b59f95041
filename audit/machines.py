#!/usr/bin/env python3
"""Power cuts, partitions and a lost site, with each site in a network namespace and on a disk of its own.

A disk is ext4 on a loop device. A power cut kills a site's processes and shuts its file system down without a
flush, so that all that was not synced is lost. Each run ends with a cut of every site, and a second audit.
It needs root. With no names it does every run.
"""

import argparse
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import record
import sharing
import storm
from run import HERE, LYING_CACHES, SITES, WORKLOADS, primary

DESKS = {"boston": "boston,hamburg,lisbon", "tokyo": "tokyo,singapore"}  # Machines of users, which keep their power.
STORM_DESKS, SPARES = ["miami", "lisbon", "tokyo"], ["boston", "seattle", "hamburg", "bergen"]
LEAD_S, DURATION_S = 20, 45
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
IN_PRIVATE = "KEEL_AUDIT_OWN_MOUNTS"
NOBODY = "02:00:00:00:00:00"  # Frames for this address vanish.


def shell(text):
    subprocess.run(text, shell=True, check=True)


class Machine:
    def __init__(self, world, name, site, roles):
        self.world, self.name, self.site, self.roles, self.processes = world, name, site, roles, []
        self.namespace, self.address = f"{world.switch}-{name}", f"192.0.2.{len(world.machines) + 1}"
        self.disk = world.folder / f"disk-{name}"
        world.add_namespace(self.namespace)
        shell(f"ip -n {self.namespace} link add wire type veth peer {name} netns {world.switch}")
        shell(f"ip -n {world.switch} link set {name} master switch up")
        shell(f"ip -n {self.namespace} address add {self.address}/24 dev wire")
        shell(f"ip -n {self.namespace} link set wire up && ip -n {self.namespace} link set lo up")
        shell(f"mkdir {self.disk} && truncate -s 4G {self.disk}.img && mkfs.ext4 -q {self.disk}.img")
        self.mount()
        world.cleanup.callback(self.dismantle)

    def mount(self):
        shell(f"mount -o loop,commit=600 {self.disk}.img {self.disk}")

    def unmount(self):
        """Servers outlive their lab by a moment."""
        while subprocess.run(["umount", "--quiet", self.disk], stderr=subprocess.DEVNULL).returncode:
            time.sleep(0.1)

    def dismantle(self):
        self.kill()
        if self.disk.is_mount():
            self.unmount()
        os.remove(f"{self.disk}.img")

    def spawn(self, *words):
        environment = {**os.environ, "KEEL_HOME": str(self.folder(self.roles[0]) / "profile")}
        with open(self.world.folder / f"{self.name}.log", "a") as log:
            command = ["nsenter", f"--net=/run/netns/{self.namespace}", *map(str, words)]
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, env=environment))

    def folder(self, role):
        return self.world.folder / f"{self.name}.{role}"

    def start(self):
        for role in self.roles:
            out = self.folder(role)
            self.spawn("keel-lab", "run", *self.world.arguments, "--me", out.name, "--out", out, "--data", self.disk)

    def audit(self):
        for role in self.roles:
            self.spawn("keel-lab", "audit", self.folder(role))

    def record(self, *words):
        self.spawn(HERE / "record.py", self.world.folder / f"commands-{self.site}", "--sites", DESKS[self.site], *words)

    def lose_frames_to(self, receiver):
        shell(f"ip -n {self.namespace} neigh replace {receiver.address} lladdr {NOBODY} dev wire")

    def signal(self, number):
        inside = subprocess.run(["ip", "netns", "pids", self.namespace], capture_output=True).stdout.split()
        for pid in map(int, inside):
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def kill(self):
        self.signal(signal.SIGKILL)
        self.processes = []

    def lose_memory(self):
        """A primary keeps a file in /dev/shm, which no power cut would spare."""
        for _, _, names in os.walk(self.disk):
            for name in names:
                if name.startswith("server-"):
                    Path("/dev/shm", name.replace("server", "keel")).unlink(missing_ok=True)

    def drop_unsynced(self):
        disk = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH)
        os.close(disk)


class World:
    def __init__(self, folder, cleanup, faults):
        self.folder, self.cleanup, self.machines = folder, cleanup, []
        self.switch = f"keel-audit-{os.getpid()}"
        self.add_namespace(self.switch)
        shell(f"ip -n {self.switch} link add switch up type bridge")
        self.populate(faults)

    def populate(self, faults):
        folder = self.folder
        self.servers = {site: self.add(site, site, ["primary", "secondary"]) for site in SITES}
        self.desks = [self.add(f"{site}-desk", site, ["users"]) for site in DESKS]
        hosts = (f"{it.folder(role).name} {it.address} {it.site} {role}\n" for it in self.machines for role in it.roles)
        (folder / "hosts").write_text("".join(hosts))
        self.start = int(time.time()) + LEAD_S
        self.arguments = [WORKLOADS / "quiet.toml", HERE / "more-kinds.toml", "--set", f"duration_s = {DURATION_S}"]
        self.arguments += [*faults, "--hosts", folder / "hosts", "--start-at", self.start]

    def add_namespace(self, name):
        shell(f"ip netns add {name}")
        self.cleanup.callback(shell, f"ip netns delete {name}")

    def add(self, *details, kind=Machine):
        self.machines.append(kind(self, *details))
        return self.machines[-1]

    def reach(self, second):
        time.sleep(max(0, self.start + second - time.time()))

    def cut_power(self, sites):
        for step in (Machine.kill, Machine.drop_unsynced, Machine.unmount, Machine.mount, Machine.lose_memory):
            for site in sites:
                step(self.servers[site])

    def restore_power(self, sites):
        for site in sites:
            self.servers[site].start()

    def partition(self, side, both_ways):
        """What the machines at these sites send to the others is lost."""
        for sender in self.machines:
            for receiver in self.machines:
                if (sender.site in side) != (receiver.site in side) and (both_ways or sender.site in side):
                    sender.lose_frames_to(receiver)

    def heal(self):
        for machine in self.machines:
            shell(f"ip -n {machine.namespace} neigh flush dev wire nud permanent")

    def desks_succeed(self):
        return not any([process.wait() for desk in self.desks for process in desk.processes])


class StormMachine(Machine):
    def start(self):
        self.spawn(HERE / "storm.py", "play", *self.world.arguments, "--me", self.name, "--data", self.disk)


class StormWorld(World):
    def populate(self, arguments):
        roles = {site: ["primary", "secondary", *["spare"] * (site in SPARES)] for site in SITES}
        self.servers = {site: self.add(site, site, roles[site], kind=StormMachine) for site in SITES}
        self.desks = [self.add(f"{site}-desk", site, ["users"], kind=StormMachine) for site in STORM_DESKS]
        hosts = (f"{it.name} {it.address} {it.site} {role}\n" for it in self.machines for role in it.roles)
        (self.folder / "hosts").write_text("".join(hosts))
        self.start = int(time.time()) + LEAD_S
        self.arguments = [*arguments, "--hosts", self.folder / "hosts", "--start-at", self.start, "--out", self.folder]

    def suffer(self, fault):
        self.reach(fault["at_s"])
        if fault["do"] == "partition":
            self.partition(fault["sites"], not fault["one_way"])
            self.reach(fault["at_s"] + fault["for_s"])
            return self.heal()
        machines = [self.servers[site] for site in fault["sites"]]
        if fault["do"] == "pause":
            for second, number in [(0, signal.SIGSTOP), (fault["for_s"], signal.SIGCONT)]:
                self.reach(fault["at_s"] + second)
                for machine in machines:
                    machine.signal(number)
            return
        if fault["do"] == "kill":
            for machine in machines:
                machine.kill()
        else:
            self.cut_power(fault["sites"])
        if fault["do"] != "destroy":
            self.reach(fault["at_s"] + fault["for_s"])
            self.restore_power(fault["sites"])

    def search_servers(self):
        """Reads each disk's image, which has what was deleted too, and each log."""
        for machine in self.servers.values():
            machine.kill()
            machine.unmount()
        paths = [*self.folder.glob("disk-*.img"), *self.folder.glob("*.log"), *self.folder.glob("*/logs/*")]
        (self.folder / "disks.commands").mkdir()
        history = record.History(self.folder / "disks.commands", "search")
        with ProcessPoolExecutor(len(self.servers)) as pool:
            for line in pool.map(sharing.search, paths):
                history.add(line)


def power_all(world):
    for second in (8, 22, 36):
        world.reach(second)
        world.cut_power(SITES)
        world.restore_power(SITES)


def power_random(world):
    rng = random.Random(1)
    for second in range(3, DURATION_S - 3, 4):
        world.reach(second + rng.random())
        sites = rng.sample(SITES, rng.randint(1, 3))
        world.cut_power(sites)
        time.sleep(rng.uniform(0, 2))
        world.restore_power(sites)


def partitions(world):
    america, asia = SITES[:3], SITES[6:]
    for second, side, both_ways in [(2, america, False), (13, asia, True), (24, ["boston"], False), (35, SITES[:4], True)]:
        world.reach(second)
        world.partition(side, both_ways)
        world.reach(second + 7)
        world.heal()


def lost_site(world):
    world.reach(15)
    world.cut_power(["boston"])
    del world.servers["boston"]


def stalled_recovery(world):
    """Two sites are lost. The servers of a third answer the operator, but cannot reach the other servers."""
    lost = ["hamburg", "lisbon"]
    world.reach(8)
    world.cut_power(lost)
    for site in lost:
        del world.servers[site]
    for machine in world.servers.values():
        world.servers["bergen"].lose_frames_to(machine)
    faults = ["--lost", ",".join(lost), "--unheard", "bergen", "--since-us", (world.start + 8) * 10**6]
    world.desks[0].spawn(HERE / "stalled.py", world.folder / "commands-operator", *faults)
    world.reach(28)
    world.heal()


# No ring of four has both of these, and the commands' own has only the first.
LIARS = primary("equivocate", "miami", 1) + primary("lie", "singapore", 1) + LYING_CACHES

RUNS = {
    "power-all": (power_all, ["--set", "cluster.sync_ms = 5"]),
    "power-random": (power_random, LIARS),
    "partitions": (partitions, LIARS),
    "lost-site": (lost_site, primary("equivocate", "tokyo", 1) + LYING_CACHES),
    "stalled-recovery": (stalled_recovery, LYING_CACHES),
}
STORMS = {"storm": False, "full-storm": True}  # With whether each is full.


def play(world, script):
    for machine in world.machines:
        machine.start()
    world.reach(-6)
    for desk in world.desks:
        desk.record("--seconds", DURATION_S - 3, "--no-read-back")
    script(world)
    world.desks_succeed()
    world.cut_power(world.servers)
    for machine in world.servers.values():
        machine.audit()
    for desk in world.desks:
        desk.record("--seconds", 0)
    world.desks_succeed()
    for desk in world.desks:
        desk.audit()
    return world.desks_succeed()


def passes(name, folder):
    script, faults = RUNS[name]
    with ExitStack() as cleanup:
        finished = play(World(folder, cleanup, faults), script)
    labs = [setup.parent for setup in folder.glob("*/setup.json")]
    print(f"{name}{'' if finished else ': a machine of users FAILED'}", flush=True)
    checks = [
        ["keel-lab", "check", *labs],
        [HERE / "check.py", *labs, *folder.glob("commands-operator"), "--answers"],
        [HERE / "check.py", *folder.glob("commands-*"), "--answers"],
    ]
    return not any([subprocess.run(check).returncode for check in checks]) and finished


def weathers_the_storm(folder, load, seed, full):
    with ExitStack() as cleanup:
        world = StormWorld(folder, cleanup, ["--wan", "builtin", "--load", load, "--seed", seed, *["--full"] * full])
        for machine in world.machines:
            machine.start()
        for fault in storm.faults(seed, full):
            world.suffer(fault)
        finished = world.desks_succeed()
        if full:
            world.search_servers()
    print(f"storm{'' if finished else ': a machine of users FAILED'}", flush=True)
    labs = list(folder.glob("*.users"))
    checks = [["keel-lab", "check", *labs], [HERE / "check.py", *labs, *folder.glob("*.commands"), "--answers"]]
    return not any([subprocess.run(check).returncode for check in checks]) and finished


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=[*RUNS, *STORMS], help=", ".join([*RUNS, *STORMS]))
    parser.add_argument("--load", type=float, default=0.25, help="multiplies the lab's, in the storm")
    parser.add_argument("--seed", type=int, default=1, help="of the storm")
    parser.add_argument("--keep", action="store_true", help="the histories of runs that passed too")
    parser.add_argument("--bin", type=Path, default=HERE.parent / "target" / "release", help="has keel and keel-lab")
    args = parser.parse_args()
    if not os.environ.get(IN_PRIVATE):
        # A copy of a mount in anyone else's namespace would keep a disk's cache alive through a power cut.
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, IN_PRIVATE: "1"})
    os.environ["PATH"] = f"{args.bin.resolve()}{os.pathsep}{os.environ['PATH']}"
    failed = False
    for name in args.names:
        folder = Path(tempfile.mkdtemp(prefix=f"keel-audit-{name}-"))
        passed = weathers_the_storm(folder, args.load, args.seed, STORMS[name]) if name in STORMS else passes(name, folder)
        failed |= not passed
        if passed and not args.keep:
            shutil.rmtree(folder)
        else:
            print(f"{name} {'passed' if passed else 'FAILED'}; its histories and logs are in {folder}", flush=True)
    sys.exit(failed)


if __name__ == "__main__":
    main()
