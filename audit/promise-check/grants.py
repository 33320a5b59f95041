"""Rights that begin and end: a guest's, an instrument's, a member's, a device's and two links'. Each holder keeps
trying, inside her folder and outside it, so that her requests race with the end of her right."""

import os
import random
import subprocess
import time
from datetime import UTC, datetime

from eras import Line
from load import Load, User, about, objects
from mounts import Job
from world import Record, each, now

PROJECT, SITE = "papers", "http://127.0.0.1:9300"
REGISTERS = ["in/b", "in/t"]
HIDDEN = ["in-HIDDEN/f", "inHIDDEN", "a/HIDDEN", "raw/HIDDEN", "drop/HIDDEN"]
DROP_LIMIT = 300_000
OUTCOMES = {0: "ok", 3: "absent", 4: "conflict", 6: "denied"}
STATUSES = {"200": "ok", "201": "ok", "409": "conflict", "503": "unknown", "000": "unknown"}
SETTINGS = f"""address = "{SITE}"
charter = "charter.keel"
[provider]
issuer = "http://127.0.0.1:9301"
client_id = "keel"
client_secret = "unused"
"""


def url(path: str) -> str:
    return f"keel://{PROJECT}/{path}"


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Grants:
    def __init__(self, load: Load, record: Record) -> None:
        self.load, self.owner, self.world, self.record = load, load.owner, load.world, record
        faults, home = load.projects["alpha"]
        self.owner.insist("project", "create", PROJECT, "--faults", faults, "--home", home)
        self.owner.insist("project", "set", PROJECT, "--split-by-name", "yes")
        (secret := self.owner.home / "hidden").write_bytes(b"HIDDEN BYTES")
        each(lambda path: self.owner.insist("cp", secret, url(path)), HIDDEN)
        self.latest = dict.fromkeys(REGISTERS, 0)
        for path in REGISTERS * 2:
            self.replace(path, random.Random())
        names, sites = ["visitor", "instrument", "student", "traveller", "site"], self.world.sites
        users = each(lambda n: User(self.world, names[n], sites[n]).enrol(), range(len(names)))
        visitor, instrument, student, self.traveller, site = users
        self.traveller.join(self.owner, PROJECT)
        self.start_sites(site)
        self.holders: dict[str, Line] = {}  # The latest holder of each kind.
        shares = [(visitor, "in/", "write"), (instrument, "raw/", "add"), (student, "", "write")]
        self.jobs: list[Job] = [(self.share, it) for it in shares]
        self.jobs += [(self.link, "read"), (self.link, "add"), (self.device, None)]
        self.jobs += [(self.replace, path) for path in REGISTERS]
        self.jobs += [(self.attempt, kind) for kind in ("visitor", "instrument", "student", "device", "read", "add")]

    def start_sites(self, site: User) -> None:
        """Links need a lab's site. Nobody signs in, so its provider is never asked."""
        admin = self.world.admin
        self.world.keel(admin, "admin", "group", "sea", "--manager", "site", "--invitations", 5, "--yes", must=True)
        words = ["group", "charter", "sea", "site", "--lab-key", "lab.key", "--new-key"]
        self.world.keel(site.profile, *words, cwd=site.home, must=True)
        (site.home / "site.toml").write_text(SETTINGS)
        self.desks = [self.world.desks[name] for name in self.world.sites[-2:]]
        self.sites = []
        for name, desk in zip(self.world.sites[-2:], self.desks, strict=True):
            words = ["keel", "--json", "--site", name, "web", "--listen", SITE[7:], "--lab", site.home / "site.toml"]
            with open(self.world.out / "logs" / f"gateway-lab-{name}.log", "a") as log:
                env = {**os.environ, "KEEL_HOME": str(site.profile)}
                self.sites.append(self.world.spawn([*desk.enter, *words], env=env, stdout=subprocess.PIPE, stderr=log))
            self.sites[-1].stdout.readline()

    def replace(self, path: str, rng: random.Random) -> None:
        data = os.urandom(rng.choice([100, 100, 200_000]))
        line, out = self.owner.run("replace", (PROJECT, path), ["cp", "-", url(path)], content=data, **about(data))
        if line["exit"] == 0:
            line["version"] = self.latest[path] = objects(out)[-1]["version"]
        self.record.add(line)
        time.sleep(0.5)

    def order(self, op: str, holder: str, user: User, words: list[object], **more: object) -> Line | None:
        """Runs a command until it has an answer, and records all its tries as one. The first may be cut short."""
        t0, kill_after = now(), random.uniform(0.1, 1) if op == "end" and random.random() < 0.3 else None
        for tries in range(1, 100):
            line, out = user.run(op, (PROJECT, ""), words, kill_after=kill_after, holder=holder, tries=tries, **more)
            if line["exit"] not in (5, None):
                break
            kill_after = None
        said: Line = objects(out)[-1] if line["exit"] == 0 and objects(out) else {}
        until = seconds(str(words[words.index("--until") + 1])) if "--until" in words else None
        self.record.add({**line, "t0": t0, "until": until, "url": said.get("url")})
        return said if line["exit"] == 0 else None

    def term(self, rng: random.Random) -> tuple[float, str]:
        """For how long the owner waits, and when the right ends by itself. Either may come first."""
        length = rng.uniform(9, 14)
        end = now() + rng.choice([length, 3600])
        return length + 5, datetime.fromtimestamp(int(end), UTC).isoformat()

    def share(self, how: tuple[User, str, str], rng: random.Random) -> None:
        (user, folder, right), (length, until) = how, self.term(rng)
        target = url(folder) if folder else PROJECT
        self.holders[user.name] = {"holder": user.name, "user": user, "folder": folder, "right": right}
        self.order("grant", user.name, self.owner, ["share", target, user.key, "--right", right, "--until", until])
        time.sleep(length)
        self.order("end", user.name, self.owner, ["unshare", rng.choice([target, PROJECT]), user.key])
        time.sleep(3)

    def link(self, right: str, rng: random.Random) -> None:
        name, folder, (length, until) = (
            f"link-{os.urandom(4).hex()}",
            "in/" if right == "read" else "drop/",
            self.term(rng),
        )
        limit = ["--limit", f"{DROP_LIMIT}B"] * (right == "add")
        words: list[object] = ["link", "create", url(folder), "--right", right, *limit, "--until", until, "--web", SITE]
        older = {path: version - 1 for path, version in self.latest.items()}
        if said := self.order("grant", name, self.owner, words, limit=DROP_LIMIT if limit else None):
            user = User(self.world, name, rng.choice(self.world.sites))
            user.key, cluster = said["id"], self.world.scratch / "made/founding.keel"
            opened = user.run("open", (PROJECT, ""), ["link", "open", said["url"], user.profile, "--cluster", cluster])
            holder = {"holder": name, "folder": folder, "right": right, "link": said["url"], "older": older}
            self.holders[right] = {**holder, "user": user if opened[0]["exit"] == 0 else None}
            time.sleep(length)
            self.order("end", name, self.owner, ["link", "rm", PROJECT, said["id"]])
        time.sleep(3)

    def device(self, _: None, rng: random.Random) -> None:
        user = User(self.world, f"device-{os.urandom(4).hex()}", rng.choice(self.world.sites))
        user.key, invitation = "", user.home / "invitation"
        if self.traveller.run("invite", (PROJECT, ""), ["device", "invite", "--out", invitation])[0]["exit"] == 0:
            self.order("grant", user.name, user, ["--site", user.site, "login", "--device", user.name, invitation])
            self.holders["device"] = {"holder": user.name, "user": user, "folder": "", "right": "write"}
            time.sleep(rng.uniform(3, 8))
            self.order("end", user.name, self.traveller, ["device", "rm", user.name, "--yes"])
        time.sleep(4)

    def attempt(self, kind: str, rng: random.Random) -> None:
        if not (it := self.holders.get(kind)):
            return
        acts = ["read"] * (it["right"] != "add") + ["save"] * (it["right"] != "read")
        act = rng.choice(acts * 3 + ["peek", "list", "meddle"] * bool(it["folder"]) + ["older"] * (kind == "read"))
        new = f"{it['folder'] or rng.choice(['in/', 'z/'])}{rng.choice('cw')}{os.urandom(4).hex()}"
        path = {"save": new, "peek": rng.choice(HIDDEN), "meddle": rng.choice(HIDDEN), "list": it["folder"]}.get(act)
        path = path or rng.choice(REGISTERS)
        data = os.urandom(rng.choice([100, 3000, 70_000])) if act in ("save", "meddle") else b""
        if "link" in it and act != "older" and path.startswith(it["folder"]) and (not it["user"] or rng.random() < 0.6):
            line, out = self.by_site(it["link"] + path.removeprefix(it["folder"]), data, rng)
        elif it["user"]:
            version = ["--version", it["older"][path]] if act == "older" else []
            words = ["cp", "-"] if data else ["ls", "-r"] if act == "list" else ["cat", *version]
            line, out = it["user"].run("attempt", (PROJECT, path), [*words, url(path)], content=data)
            line["outcome"], out = OUTCOMES.get(line["exit"], "unknown"), out if "cat" in words else out.encode()
        else:
            return
        is_allowed = act in acts or act == "list" and it["right"] != "add"
        line.update(op="attempt", holder=it["holder"], act=act, path=path, is_allowed=is_allowed, **about(data or out))
        self.record.add({**line, "shows_hidden": line["outcome"] == "ok" and b"HIDDEN" in out})

    def by_site(self, address: str, data: bytes, rng: random.Random) -> tuple[Line, bytes]:
        upload = ["-X", "PUT", "--data-binary", "@-"] * bool(data)
        words = ["curl", "-s", "-m", "100", "--noproxy", "*", "-w", "%{http_code}", *upload, address]
        t0, done = now(), subprocess.run([*rng.choice(self.desks).enter, *words], input=data, capture_output=True)
        body, status = done.stdout[:-3], "000" if done.returncode else done.stdout[-3:].decode()
        outcome = STATUSES.get(status, "denied" if status.startswith("4") else "failed")
        err = "" if outcome == "ok" else body[-300:].decode(errors="replace")
        return {"via": "link", "status": status, "outcome": outcome, "err": err, "t0": t0, "t1": now()}, body

    def finish(self) -> None:
        for process in self.sites:
            if (code := process.poll()) is not None:
                self.world.note("died", server="a lab's site", code=code, excused=False, log="")
            process.kill()

    def audit(self, auditor: User) -> None:
        auditor.join(self.owner, PROJECT)
        auditor.insist("cp", "-r", url(""), folder := auditor.home / PROJECT)
        listed = (it for it in auditor.insist("ls", "-r", url("")) if it.get("kind") == "file")
        files = {
            it["path"]: {
                "time": seconds(it["time"]),
                "version": it["version"],
                **about((folder / it["path"]).read_bytes()),
            }
            for it in listed
        }
        logs = "".join(path.read_text(errors="replace") for path in (self.world.out / "logs").glob("*.log"))
        self.record.add({"op": "papers", "files": files, "hidden": HIDDEN, "t0": now(), "t1": now()})
        self.record.add(
            {"op": "secrets", "logged": [it for it in self.secrets() if it in logs], "t0": now(), "t1": now()}
        )

    def secrets(self) -> list[str]:
        with open(self.record.file.name) as lines:
            return [it["url"].split("/")[-2][:32] for it in objects(lines.read()) if it.get("url")]
