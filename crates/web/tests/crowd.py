"""Measures a lab's site under a crowd: its memory, and how long each act takes. Every answer is checked.

Run it with the tools of `cargo xtask web`, and `keel` on the path:

    crowd.py [PEOPLE] [SECONDS] [GREEDY_THREADS] [STRANGERS]
"""

import collections
import contextlib
import io
import json
import multiprocessing
import random
import re
import socket
import sys
import tempfile
import threading
import time
import zipfile
from pathlib import Path
from urllib.parse import urlsplit

from harness import Cluster

from lab import Client, Lab, demo_provider

FILM = random.Random(1).randbytes(6_000_000)
PROCESSES = 6


def batch(client, folder):
    files = [dict(name=f"f{number}", latest="0", size=4096) for number in range(40)]
    answer = client.ask(
        f"/projects/demo/files?path={folder}/", json.dumps(files).encode() + b"\n" + random.randbytes(40 * 4096)
    )
    return answer.status == 200 and all(receipt["status"] == 200 for receipt in json.loads(answer.body))


def is_whole(answer):
    return (
        answer.status == 200
        and sum(not it.is_dir() for it in zipfile.ZipFile(io.BytesIO(answer.body)).infolist()) == 50
    )


ACTS = {
    "list 50": (10, lambda client, _: "50 items" in client.ask("/projects/demo?path=short/").text),
    "list 5,000": (2, lambda client, _: "of 5000 items" in client.ask("/projects/demo?path=long/").text),
    "search": (1, lambda client, _: "1 item found" in client.ask("/projects/demo?path=long/&name=n4321").text),
    "download 6 MB": (2, lambda client, _: client.ask("/projects/demo/content?path=film").body == FILM),
    "zip of 50": (1, lambda client, _: is_whole(client.ask("/projects/demo/zip?path=short/"))),
    "upload 3 MB": (
        1,
        lambda client, to: (
            client.ask(f"/projects/demo/content?path={to}&latest=0", random.randbytes(3_000_000), "PUT").status == 200
        ),
    ),
    "upload 40 small": (1, batch),
}


def timed(results, name, act):
    began = time.monotonic()
    try:
        is_right = act()
    except OSError:
        is_right = False
    results.append((name, time.monotonic() - began, is_right))


def person(lab, number, seconds, start, results):
    client, site = Client(lab), urlsplit(lab.url)
    timed(results, "first sign-in", lambda: client.sign_in(f"person{number}").status == 303)
    start.wait()
    with contextlib.ExitStack() as idle:
        # A browser keeps six connections.
        for _ in range(5):
            idle.enter_context(
                client.tls.wrap_socket(
                    socket.create_connection((site.hostname, site.port)), server_hostname=site.hostname
                )
            )
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            [name] = random.choices(list(ACTS), [weight for weight, _ in ACTS.values()])
            timed(results, name, lambda name=name: ACTS[name][1](client, f"up/{random.getrandbits(64)}"))
            time.sleep(random.uniform(0, 10))


def greedy(lab, threads, seconds, start):
    client = Client(lab)
    client.sign_in("greedy")
    start.wait()
    end = time.monotonic() + seconds

    def keep_asking():
        while time.monotonic() < end:
            with contextlib.suppress(OSError):
                client.ask(
                    random.choice(
                        ["/projects/demo?path=long/", "/projects/demo/activity?path=", "/projects/demo/zip?path=long/"]
                    )
                )

    run_all([threading.Thread(target=keep_asking) for _ in range(threads)])


def strangers(lab, count, seconds, start):
    """Each sends most of a long head, and no more."""
    tls, site = Client(lab).tls, urlsplit(lab.url)
    held = []
    for _ in range(count):
        held.append(
            tls.wrap_socket(socket.create_connection((site.hostname, site.port)), server_hostname=site.hostname)
        )
        held[-1].sendall(b"GET / HTTP/1.1\r\nPadding: " + b"x" * 30_000)
    start.wait()
    time.sleep(seconds)


def people(lab, numbers, seconds, start, out):
    results = []
    run_all([threading.Thread(target=person, args=(lab, number, seconds, start, results)) for number in numbers])
    out.put(results)


def run_all(threads):
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def fill(cluster, folder):
    for name, count in [("short", 50), ("long", 5000)]:
        (folder / name).mkdir()
        for number in range(count):
            (folder / name / f"n{number:04}").write_bytes(random.randbytes(200))
        cluster.keel("sync", folder / name, f"keel://demo/{name}")
    cluster.save("demo/film", FILM)
    cluster.keel("share", "demo", "@crowd", "--right", "write")


def main(count=300, seconds=60, greedy_threads=0, idle_strangers=0):
    with Cluster("keel", "demo") as cluster, tempfile.TemporaryDirectory() as folder:
        lab = Lab(cluster, Path(folder), "crowd", invitations=count + 1)
        lab.start_site("site", demo_provider(cluster))
        fill(cluster, Path(folder))
        fork = multiprocessing.get_context("fork")
        start, out = fork.Barrier(count + 2), fork.Queue()
        fork.Process(target=greedy, args=(lab, greedy_threads, seconds, start)).start()
        fork.Process(target=strangers, args=(lab, idle_strangers, seconds, start)).start()
        for first in range(PROCESSES):
            fork.Process(target=people, args=(lab, range(first, count, PROCESSES), seconds, start, out)).start()
        waits = collections.defaultdict(list)
        for _ in range(PROCESSES):
            for name, wait, is_right in out.get():
                waits[name].append((wait, is_right))
        for name, all_ in sorted(waits.items()):
            all_.sort()
            failed = sum(not is_right for _, is_right in all_)
            median, p99 = (all_[len(all_) * percent // 100][0] for percent in [50, 99])
            print(f"{name:16} {len(all_):5} times, {failed} failed, median {median:.2f} s, p99 {p99:.2f} s")
        peak = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{lab.process.pid}/status").read_text())[1]
        print(f"the site's peak: {int(peak) >> 10} MiB")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
