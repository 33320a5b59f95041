"""A gateway serves one folder of the shared files to anyone. An outsider reads it, and asks for what is not public."""

import http.client
import os
import random
import re
import subprocess

from load import REGISTERS, Load, about, make
from mounts import Job
from world import Record, now

PUBLIC = "/alpha/k/r"
HIDDEN = [f"/alpha/{path}" for path in REGISTERS if path != "k/r"]
HIDDEN += ["/secret/k/r", "/brief/k/r", "/secret?list-type=2", "/alpha/k/../b/r", "/alpha/k/%2E%2E/b/r"]
HIDDEN += [f"{PUBLIC}?versionId=1", f"{PUBLIC}?versionId=2", "/alpha?versions", "/alpha?uploads"]
LISTINGS = ["/alpha", "/alpha?list-type=2", "/alpha?list-type=2&prefix=b", "/alpha?list-type=2&start-after=k/z"]


class Outsiders:
    def __init__(self, load: Load, record: Record) -> None:
        self.user, self.record, world = load.users[3], record, load.world
        desk = world.desks[self.user.site]
        self.address, env = f"{desk.ip}:9200", {**os.environ, "KEEL_HOME": str(self.user.profile)}
        words = [*desk.enter, "keel", "--json", "s3", "--public=keel://alpha/k", "--no-tls", "--listen", self.address]
        self.user.put(("alpha", "k/first"), make("alpha", 100))
        with open(world.out / "logs" / "gateway-public.log", "a") as log:
            self.process = world.spawn(words, env=env, stdout=subprocess.PIPE, stderr=log)
        self.process.stdout.readline()
        self.jobs: list[Job] = [(self.ask, None)] * 2

    def ask(self, _: None, rng: random.Random) -> None:
        kind = rng.choice(["read", "read", "read", "list", "hidden", "change"])
        path = rng.choice({"list": LISTINGS, "hidden": HIDDEN}.get(kind, [PUBLIC]))
        method = rng.choice(["PUT", "DELETE"]) if kind == "change" else "GET"
        connection, t0 = http.client.HTTPConnection(self.address, timeout=100), now()
        try:
            connection.request(method, path, make("alpha", 100) if method == "PUT" else None)
            answer = connection.getresponse()
            status, body = answer.status, answer.read()
        except http.client.IncompleteRead:  # A download that fails breaks off.
            status, body = 503, b""
        finally:
            connection.close()
        names = re.findall("<Key>(.*?)</Key>", body.decode()) if kind == "list" else []
        line = {"op": "public", "kind": kind, "path": path, "status": status, "names": names, **about(body)}
        self.record.add({**line, "t0": t0, "t1": now()})
