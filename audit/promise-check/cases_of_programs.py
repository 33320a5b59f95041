"""Cases of weather.py for Python and for gateways."""

import hashlib
import http.client
import json
import os
import subprocess
import sys
from pathlib import Path
from urllib.parse import quote

from cases import Case, attempt, contents, must, rule, start
from edges import s3_code
from load import Gateway, User
from probes import DOCTORED, both_ways
from world import each

MARKUP = "<img src=x onerror=alert(1)>"


def python(user: User, *words: str) -> object:
    program = Path(__file__).with_name("program.py")
    return json.loads(start(user, sys.executable, "-B", program, *words, stdout=subprocess.PIPE).communicate()[0])


class Outsider:
    """A public gateway, and its reader."""

    def __init__(self, user: User, *addresses: str) -> None:
        self.address = f"{user.world.desks[user.site].ip}:9200"
        words = ["--yes", "--no-tls", "--listen", self.address, *(f"--public={it}" for it in addresses)]
        self.process = start(user, "keel", "--json", "--timeout", 60, "s3", *words, stdout=subprocess.PIPE)
        next(iter(self.process.stdout or []))

    def get(self, path: str, **headers: str) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.address, timeout=100)
        connection.request("GET", path, headers=headers)
        answer = connection.getresponse()
        policy = set(answer.getheader("Content-Security-Policy", "").replace(";", " ").split())
        self.is_sandboxed = policy & {"sandbox", "allow-scripts", "allow-same-origin"} == {"sandbox"}
        return answer.status, answer.read()


class Programs(Case):
    settings = ("--keep-versions", 1)

    def begin(self) -> None:
        self.create("programs-private", "--private", "--no-recovery-key")
        self.di.join(self.ann, self.name)

    def play(self, n: int) -> None:
        folder, data = f"{self.name}/{n}", os.urandom(3_000_000)
        must(self.ann, "cp", "-", f"keel://{folder}/a", content=data)
        read = python(self.bob, "fork", f"{folder}/a", "anew" if DOCTORED else "on")
        rule("P114 an open file keeps its version across a fork", read, [hashlib.sha256(data).hexdigest()] * 2)

        def race(name: str, mode: str) -> list[str]:
            racers = dict(zip("abcd", [self.ann, self.bob] * 2, strict=True))
            told = each(lambda it: python(racers[it], "write", f"{folder}/{name}", mode, it), racers)
            return [racer for racer, answer in zip(racers, told, strict=True) if answer != "Conflict"]

        winners, appenders = race("x", "wb" if DOCTORED else "xb"), race("y", "wb" if DOCTORED else "ab")
        kept = contents(self.fetch(f"keel://{folder}"))
        rule("P195 mode x has one winner", winners, [kept["x"].decode()])
        rule("P195 mode a loses no append", appenders, sorted(kept["y"].decode()))

        secret = f"{self.name}{'' if DOCTORED else '-private'}/{n}/secret"
        must(self.ann, "cp", "-", f"keel://{secret}", content=b"secret")
        python(self.ann, "copy", secret, f"{folder}/leak")
        for command in ("cp", "mv"):
            attempt(self.ann, command, f"keel://{secret}", f"keel://{folder}/leak")
        rule("P196 private bytes stay private", attempt(self.ann, "stat", f"keel://{folder}/leak")[0], 3)

        code = attempt(self.ann, "project", "set", self.name, "--keep-versions", 0, *["--yes"] * DOCTORED)[0]
        rule("P201 a script erases nothing unasked", (code, len(must(self.ann, "log", f"keel://{folder}/a"))), (2, 2))

        must(self.di, "ls", f"keel://{folder}")
        self.world.cut("di", both_ways([self.world.desks[self.di.site]]) * (not DOCTORED))
        told = each(lambda call: python(self.di, "look", call, folder), ["exists", "isdir", "ls", "find", "walk"])
        self.world.cut("di", [])
        rule("P115 an outage raises", set(told), {"Unavailable"})


class Public(Case):
    cuts = ["open/2", "p"]

    def begin(self) -> None:
        self.first = os.urandom(300_000)
        must(self.ann, "cp", "-", f"{self.url}/open/data", content=self.first + b"x" * DOCTORED)
        must(self.ann, "snapshot", "create", self.url, "paper")
        self.create("taken")
        must(self.bob, "cp", "-", "keel://taken/a")
        served = self.url if DOCTORED else f"{self.url}/open"
        self.outsider = Outsider(self.ann, served, f"{self.url}@paper/open", "keel://taken")

    def play(self, n: int) -> None:
        get, data = self.outsider.get, os.urandom(3_000_000)
        for path in (f"{n}-HIDDEN", f"open-HIDDEN/{n}", f"z/HIDDEN{n}", f"open/{n}/HIDDEN", "open/data"):
            must(self.bob, "cp", "-", f"{self.url}/{path}", content=b"HIDDEN")
        must(self.ann, "snapshot", "create", self.url, f"s{n}")
        must(self.bob, "rm", f"{self.url}/open/{n}/HIDDEN")
        must(self.bob, "cp", "-", f"{self.url}/open/data", content=data[DOCTORED:])
        rule("P188 a range is of the newest version", get("/public/open/data", Range="bytes=9-99"), (206, data[9:100]))
        rule("P122 a public snapshot stays", get("/public.AT.paper/open/data"), (200, self.first))
        paths = ["/", "/public", "/public/", f"/public/open/{n}/", f"/public.AT.s{n}/open/data", "/public?versions"]
        paths += [f"/public?list-type=2&{it}" for it in ("prefix=open", "delimiter=/", "start-after=open0", "prefix=z")]
        leaks = [path for path in paths for kind in ("text/html", "*/*") if b"HIDDEN" in get(path, Accept=kind)[1]]
        rule("P185 no answer has a hidden name or byte", leaks, [])

        page = f"open/{n}/{MARKUP}"
        must(self.bob, "cp", "--content-type", "text/html", "-", f"{self.url}/{page}", content=MARKUP.encode())
        listing, stored = f"/public/open/{n}/", f"/public/{quote(page)}"
        shown = get(stored if DOCTORED else listing, Accept="text/html")[1].decode()
        rule("P187 a name is text", (MARKUP in shown, "&lt;img" in shown), (False, True))
        status = get(stored + "x" * DOCTORED, Accept="text/html")[0]
        rule("P187 a stored page is in a sandbox", (status, self.outsider.is_sandboxed), (200, True))

        if not DOCTORED:
            must(self.ann, "rm", "keel://taken/a")
            must(self.ann, "project", "rm", "--yes", "--erase-history", "taken")
            must(self.ann, "project", "create", "taken")
            self.bob.join(self.ann, "taken")
        must(self.ann, "cp", "-", "keel://taken/a", content=b"HIDDEN")
        rule("P198 a project that takes a public name is not public", get("/taken/a")[0], 404)
        rule("P198 nor taken for the old one", attempt(self.bob, "cp", "-", "keel://taken/a")[0], 6)
        attempt(self.bob, "project", "forget", "taken")
        must(self.bob, "stat", "keel://taken/a")


class Cached(Case):
    def begin(self) -> None:
        self.gateway = Gateway(self.bob, 9000)

    def play(self, n: int) -> None:
        def read() -> object:
            got = s3_code(self.gateway.s3.get_object, Bucket=self.name, Key="data", Range="bytes=9-99")
            return got if isinstance(got, str) else got["Body"].read()

        self.bob.join(self.ann, self.name)
        for data in (os.urandom(3_000_000), os.urandom(3_000_000)):
            must(self.ann, "cp", "-", f"{self.url}/data", content=data[DOCTORED:])
            rule("P188 a user's gateway serves the newest version", read(), data[9:100])
        if not DOCTORED:
            must(self.ann, "unshare", self.name, self.bob.key)
        rule("P188 and no former reader", read(), "AccessDenied")
