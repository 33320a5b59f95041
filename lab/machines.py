#!/usr/bin/env python3
"""Makes one run on several machines, and checks it. Needs `keel-lab` on the path.

Give every machine the same command, but for --me:

    lab/machines.py --hosts hosts --me NAME --out run/ -- lab/workloads/peak.toml --wan none

The last machine in the hosts file gathers. It waits for the others, compares their clocks with its own, and names
the time of the start. After the run they send it their folders, and it prints the report and what each machine's cores
did. Nothing is authenticated, so use a private network.
"""

import argparse
import json
import os
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

NUMBER = struct.Struct("!d")
CLOCK_READINGS = 8
CLOCK_ERROR_MS = 2
MEETING_S = 600


class Host(NamedTuple):
    name: str
    address: str
    site: str
    role: str


def read_hosts(file: Path) -> list[Host]:
    lines = (line.split("#")[0].replace(",", " ").split() for line in file.read_text().splitlines())
    return [Host(*fields) for fields in lines if fields]


def send(link: socket.socket, number: float) -> None:
    link.sendall(NUMBER.pack(number))


def receive(link: socket.socket) -> float:
    data = link.recv(NUMBER.size, socket.MSG_WAITALL)
    if len(data) < NUMBER.size:
        sys.exit("another machine left the run")
    return float(NUMBER.unpack(data)[0])


def processor_seconds() -> dict[tuple[str, str], float]:
    """The time of the whole machine and of each process so far, by name and process id."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {("busy", ""): user + nice + system + irq + softirq, ("stolen", ""): stolen}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name, _, fields = (process / "stat").read_text().partition("(")[2].rpartition(")")
            ticks[name, process.name] = sum(map(int, fields.split()[11:13]))
    return {key: count / os.sysconf("SC_CLK_TCK") for key, count in ticks.items()}


def machine_counters() -> dict[str, float]:
    """The seconds that this machine's cores and disks have spent so far, and the bytes that it has sent and written."""
    user, nice, system, idle, iowait, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + softirq, "iowait": iowait, "idle": idle, "stolen": stolen}
    counters = {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}
    counters["clock"] = time.monotonic()
    disks = [(it / "stat").read_text().split() for it in Path("/sys/block").iterdir() if (it / "device").exists()]
    counters["disk_busy"] = sum(int(disk[9]) for disk in disks) / 1000
    counters["written_bytes"] = sum(int(disk[6]) for disk in disks) * 512
    links = [it for it in Path("/sys/class/net").iterdir() if (it / "device").exists()]
    counters["sent_bytes"] = sum(int((it / "statistics/tx_bytes").read_text()) for it in links)
    counters["queued"] = 0
    for thread in Path("/proc").glob("[0-9]*/task/*/schedstat"):
        with suppress(OSError):
            if (thread.parents[2] / "comm").read_text().startswith("keel"):
                counters["queued"] += int(thread.read_text().split()[1]) / 1e9
    return counters


def runs_until(lab: "subprocess.Popen[bytes]", when: float) -> bool:
    with suppress(subprocess.TimeoutExpired):
        lab.wait(when - time.time())
    return lab.returncode is None


def run_lab(args: argparse.Namespace, start: float) -> int:
    """Runs this machine's part, and writes the cores that were in use during the measured run to `cores.json`.

    `rates.json` gets how fast each of the machine's counters grew.
    """
    folder = args.out / args.me
    folder.mkdir(parents=True)
    own = ["--any-core", "--hosts", args.hosts, "--me", args.me, "--start-at", f"{start:.3f}", "--out", folder]
    cores: Counter[str] = Counter()
    with (folder / "output").open("w") as output:
        lab = subprocess.Popen(["keel-lab", "run", *own, *args.arguments], stdout=output, stderr=output)
    if runs_until(lab, start):
        counted = machine_counters()
        before, began = processor_seconds(), time.time()
        if runs_until(lab, start + json.loads((folder / "setup.json").read_text())["workload"]["duration_s"]):
            after, elapsed = processor_seconds(), time.time() - began
            grown = {name: count - counted[name] for name, count in machine_counters().items()}
            rates = {name: growth / grown["clock"] for name, growth in grown.items()}
            (folder / "rates.json").write_text(json.dumps(rates))
            for key, seconds in after.items():
                cores[key[0]] += round(1000 * (seconds - before.get(key, 0)) / elapsed)
    (folder / "cores.json").write_text(json.dumps({name: share / 1000 for name, share in cores.most_common()}))
    if lab.wait():
        print(*(folder / "output").read_text().splitlines()[-1:], file=sys.stderr)
    return lab.returncode


def dial(address: str, port: int) -> socket.socket:
    deadline = time.monotonic() + MEETING_S
    while time.monotonic() < deadline:
        with suppress(OSError):
            return socket.create_connection((address, port))
        time.sleep(0.3)
    sys.exit(f"{address} did not answer on port {port} within {MEETING_S} s")


def join(args: argparse.Namespace, hosts: list[Host]) -> int:
    with dial(hosts[-1].address, args.port) as link:
        send(link, [host.name for host in hosts].index(args.me))
        for _ in range(CLOCK_READINGS):
            receive(link)
            send(link, time.time())
        status = run_lab(args, receive(link))
        send(link, status)
        pack = ["tar", "-c", "--exclude=./servers", "--exclude=./profile", "-C", args.out / args.me, "."]
        subprocess.run(pack, stdout=link.fileno(), check=True)
    return status


def clock_ahead(link: socket.socket) -> float:
    """How far the other machine's clock is ahead, in seconds, if the link's two ways take equally long."""
    readings = []
    for _ in range(CLOCK_READINGS):
        asked = time.time()
        send(link, asked)
        theirs = receive(link)
        readings.append((theirs - time.time(), theirs - asked))
    return (max(least for least, _ in readings) + min(most for _, most in readings)) / 2


def take_folder(link: socket.socket, folder: Path) -> int:
    status = int(receive(link))
    folder.mkdir()
    subprocess.run(["tar", "-x", "--touch", "-C", folder], stdin=link.fileno(), check=True)
    return status


def print_cores(hosts: list[Host], out: Path) -> None:
    print("\nCores of each machine: busy, taken by its host, and the busiest programs")
    for host in hosts:
        cores = json.loads((out / host.name / "cores.json").read_text())
        whole = f"{cores.pop('busy', 0):5.2f} {cores.pop('stolen', 0):5.2f}"
        programs = ", ".join(f"{name} {used:.2f}" for name, used in list(cores.items())[:3])
        print(f"  {host.name:10} {host.site:10} {host.role:10} {whole}  {programs}")


def gather(args: argparse.Namespace, hosts: list[Host]) -> int:
    links = {}
    with socket.create_server(("", args.port), backlog=len(hosts)) as listener:
        listener.settimeout(MEETING_S)
        for _ in hosts[:-1]:
            link = listener.accept()[0]
            links[args.out / hosts[int(receive(link))].name] = link
    with ThreadPoolExecutor(len(hosts)) as pool:
        ahead = [0.0, *pool.map(clock_ahead, links.values())]
    start = time.time() + args.lead_s
    for link in links.values():
        send(link, start)
    statuses = [run_lab(args, start)]
    with ThreadPoolExecutor(len(hosts)) as pool:
        statuses += pool.map(take_folder, links.values(), links)
    slack_ms = f"{1000 * (max(ahead) - min(ahead)) + CLOCK_ERROR_MS:.1f}"
    print(f"The clocks are taken to be within {slack_ms} ms of each other.", flush=True)
    folders = [args.out / host.name for host in hosts]
    for verb in ("check", "report"):
        statuses.append(subprocess.call(["keel-lab", verb, *folders, "--clock-slack-ms", slack_ms]))
    print_cores(hosts, args.out)
    return int(any(statuses))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=Path, required=True, help="the hosts file, as for keel-lab")
    parser.add_argument("--me", required=True, help="this machine's name in that file")
    parser.add_argument("--out", type=Path, required=True, help="a new folder, which gets one for each machine")
    parser.add_argument("--lead-s", type=float, default=40, help="the time for the preload and the warm-up")
    parser.add_argument("--port", type=int, default=9999, help="where the last machine listens")
    parser.add_argument("arguments", nargs="+", help="those of `keel-lab run`, after --")
    args = parser.parse_args()
    hosts = read_hosts(args.hosts)
    if args.me not in (host.name for host in hosts):
        parser.error(f"{args.hosts}: no machine is named {args.me}")
    if args.out.exists():
        parser.error(f"{args.out} exists: name a new folder")
    return gather(args, hosts) if args.me == hosts[-1].name else join(args, hosts)


if __name__ == "__main__":
    sys.exit(main())
