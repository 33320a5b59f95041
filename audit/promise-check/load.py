"""The users: what they send by the `keel` command and by boto3, and what they get back. Every content is unique."""

import datetime, hashlib, http.client, json, os, random, re, shutil, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor

import boto3, botocore.auth
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from urllib3.exceptions import HTTPError

from world import now

BLOCK = 16384
REGISTERS = [f"{folder}/r" for folder in "bdgkptw"]  # So few that users collide, and spread over the names.
SLOTS = [f"{folder}/m{n}" for folder in "chq" for n in (1, 2, 3)]  # Files are moved between these.
FOLDERS = ["d", "k", "r"]
SYNCED = [f"{letter}.txt" for letter in "aemz"]
SIZES = [40] * 8 + [900] * 8 + [4096] * 4 + [20_000, 65_536, 65_537, 65_537, 300_000]
LARGE = [1_100_000, 2_500_000, 6_000_000]
QUOTA, WIDE = 2_000_000, 1300  # Of the project `capped`, and how many files lie between the two names in `wide`.
KEEP_FOR = 16  # Seconds, in the project `aging`.


def make(project, size):
    """Each 16 KiB begins with a mark, by which a search of a disk finds it."""
    tag, word = os.urandom(8).hex(), b"KEELSEC" if project == "secret" else b"KEELTAG"
    data = bytearray(random.Random(tag).randbytes(size))
    for n, at in enumerate(range(0, size - 28, BLOCK)):
        data[at : at + 28] = word + tag.encode() + b"%05d" % n
    return bytes(data)


def about(data):
    return {"sha": hashlib.sha256(data).hexdigest()[:20], "size": len(data), "tag": data[7:23].decode("ascii", "replace")}


def objects(text):
    found = []
    for line in text.splitlines():
        try:
            found.append(json.loads(line))
        except ValueError:
            pass
    return found


def number(words, text):
    return int(found[1]) if (found := re.search(words + r" (\d+)", text)) else None


def url(file):
    return "keel://{}/{}".format(*file)


class User:
    def __init__(self, world, name, site, phase="run"):
        self.world, self.name, self.site, self.phase, self.unsettled = world, name, site, phase, []
        self.earlier = []
        self.profile, self.home = world.scratch / "users" / name, world.scratch / "work" / name
        self.home.mkdir(parents=True)
        self.profile.parent.mkdir(exist_ok=True)

    def insist(self, *words):
        for _ in range(6):
            code, out, err = self.world.keel(self.profile, *words, site=self.site)
            if code == 0:
                return objects(out)
            self.world.note("setup_retry", user=self.name, words=list(map(str, words)), exit=code, err=err[-500:])
            time.sleep(1)
        raise RuntimeError(f"{self.name}: keel {words}: {code} {err}")

    def enrol(self):
        invite = self.home / "invite"
        self.world.keel(self.world.admin, "admin", "invite", self.name, "--out", invite, "--site", self.site, "--yes", must=True)
        self.insist("login", invite)
        self.key = self.insist("whoami")[0]["key"]
        return self

    def pin(self):
        self.insist("login", self.world.scratch / "made/founding.keel", "--site", self.site)
        self.key = self.insist("whoami")[0]["key"]
        return self

    def join(self, owner, project):
        if fingerprint := owner.insist("share", project, self.key, "--right", "write")[0].get("fingerprint"):
            self.insist("project", "accept", project, fingerprint)

    def run(self, op, file, words, stale=None, content=b"", kill_after=None, **more):
        line = {"op": op, "via": "keel", "phase": self.phase, "user": self.name, "key": self.key, "site": self.site, "project": file[0], "path": file[1], "stale": stale, **more, "t0": now()}
        words = [*["--max-stale", stale] * (stale is not None), *words]
        code, out, err = self.world.keel(self.profile, *words, site=self.site, content=content, limit=kill_after or 240)
        line.update(t1=now(), exit=code, killed=bool(kill_after) and code is None)
        if code != 0:
            line["err"] = err.strip()[-900:]
        return line, out

    def done(self, line):
        return self.world.record.add(line)

    def updated(self, line, out):
        said = objects(out)
        if line["exit"] == 0:
            line.update(outcome="ok", version=said[-1]["version"], cert=said[-1].get("certificate"))
        elif line["exit"] == 4:
            line.update(outcome="conflict", met=number("latest version is", line["err"]))
        elif line["exit"] in (3, 6):
            line["outcome"] = {3: "absent", 6: "denied"}[line["exit"]]
        else:
            line.update(outcome="unknown", request=next((e["request"] for e in objects(line["err"]) if e.get("request")), None))
        self.done(line)
        if line.get("request"):  # Only now has it its number.
            self.unsettled.append(line)
        return line

    def put(self, file, data, if_version=None, if_absent=False, timeout=None, kill_after=None, **more):
        guard = ["--if-version", if_version] if if_version is not None else ["--if-absent"] * if_absent
        source = "-"
        if len(data) > 65536 and data[-1] % 2:
            (source := self.home / os.urandom(6).hex()).write_bytes(data)
        words = [*["--timeout", timeout] * bool(timeout), "cp", *guard, source, url(file)]
        line, out = self.run("put", file, words, content=data if source == "-" else b"", kill_after=kill_after, if_version=if_version, if_absent=if_absent, impatient=bool(timeout), **about(data), **more)
        if source != "-":
            source.unlink()
        return self.updated(line, out)

    def trickle(self, file, data, seconds):
        """Saves, and reads back, through a pipe that is so slow that rings split and move meanwhile."""
        def begin(op, words, **more):
            line = {"op": op, "via": "keel", "phase": "run", "user": self.name, "key": self.key, "site": self.site, "project": file[0], "path": file[1], "stale": None, "slow": seconds, "killed": False, **more, "t0": now()}
            return line, subprocess.Popen([*self.world.desks[self.site].enter, "keel", "--json", *map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env={**os.environ, "KEEL_HOME": str(self.profile)}, bufsize=0)

        def watch(process):
            (timer := threading.Timer(seconds + 200, process.kill)).daemon = True
            timer.start()

        line, process = begin("put", ["cp", "-", url(file)], **about(data))
        watch(process)
        try:
            for at in range(0, len(data), step := len(data) // 40):
                process.stdin.write(data[at : at + step])
                time.sleep(seconds / 40)
        except BrokenPipeError:
            pass
        out, err = process.communicate()
        line.update(t1=now(), exit=None if process.returncode < 0 else process.returncode, err=err.decode()[-900:])
        if self.updated(line, out.decode())["outcome"] == "ok":
            (line, process), got = begin("range", ["cat", "--version", line["version"], url(file)], asked=line["version"]), b""
            watch(process)
            while piece := process.stdout.read(65536):
                got += piece
                time.sleep(seconds / 2 * len(piece) / len(data))
            line.update(err=process.communicate()[1].decode()[-900:], t1=now(), exit=process.returncode, outcome="failed" if process.returncode else "ok")
            self.done({**line, **({} if got == (data[: len(got)] if line["exit"] else data) else {"wrong": "other bytes than were saved"})})

    def delete(self, file, if_version=None):
        return self.updated(*self.run("delete", file, ["rm", *["--if-version", if_version] * (if_version is not None), url(file)], if_version=if_version))

    def restore(self, file, seen):
        """`seen` is the line of a read."""
        return self.updated(*self.run("put", file, ["restore", "--version", seen["version"], url(file)], restored=seen["version"], sha=seen["sha"], size=seen["size"], tag=seen["tag"]))

    def move(self, file, to, kill_after=None):
        line, out = self.run("mv", file, ["mv", "--if-absent", url(file), url(to)], kill_after=kill_after, to=list(to))
        line["outcome"] = {0: "ok", 3: "absent", 4: "conflict"}.get(line["exit"], "unknown")
        if line["exit"] == 0:
            said = objects(out)[-1]
            line.update(version=said["version"], atomic=said["atomic"], cert=said.get("certificate"))
        self.done(line)

    def settle(self, first):
        file = first["project"], first["path"]
        line, out = self.run("outcome", file, ["outcome", url(file), first["request"]], of=first["n"])
        line["outcome"] = {0: "ok", 3: "never", 4: "conflict", 6: "denied"}.get(line["exit"], "unknown")
        if line["exit"] == 0:
            line["version"] = objects(out)[-1].get("version")
        self.done(line)
        return line["outcome"] != "unknown"

    def get(self, file, stale=None, asked=None, **more):
        landing = self.home / os.urandom(6).hex()
        line, out = self.run("get", file, ["cp", *["--version", asked] * bool(asked), url(file), landing], stale, asked=asked, **more)
        line["outcome"] = "failed"
        if line["exit"] == 0:
            line.update(outcome="ok", version=objects(out)[-1]["version"], **about(landing.read_bytes()))
        elif landing.exists():
            line["wrong"] = "a download that failed left a file"
        elif line["exit"] == 3 and "expired or been erased" in line["err"]:
            line.update(outcome="gone", version=number("version", line["err"]))
        elif line["exit"] == 3 and "there is no version" in line["err"]:
            line.update(outcome="not yet")
        elif line["exit"] == 3:
            line.update(outcome="absent", version=number("deleted by version", line["err"]) or 0)
        landing.unlink(missing_ok=True)
        return self.done(line)

    def cat_range(self, file, version, data, rng):
        first = rng.randrange(len(data))
        last = rng.randrange(first, len(data))
        line, out = self.run("range", file, ["cat", "--version", version, "--range", f"{first}-{last}", url(file)], 3600, asked=version)
        line["outcome"] = {0: "ok", 3: "gone" if "expired" in line.get("err", "") else "not yet"}.get(line["exit"], "failed")
        if out != (data[first : last + 1] if line["exit"] == 0 else data[first : first + len(out)]):
            line["wrong"] = "other bytes than were saved"
        self.done(line)

    def list(self, project, stale=None, deleted=False):
        line, out = self.run("ls_deleted" if deleted else "ls", (project, ""), ["ls", "--deleted" if deleted else "-r", f"keel://{project}/"], stale)
        line["outcome"] = "ok" if line["exit"] == 0 or line["exit"] == 3 and "nothing there" in line["err"] else "failed"
        line["listed"] = [[item["path"], item["version"]] for item in objects(out) if "version" in item]
        return self.done(line)

    def log(self, file, stale=None, limit=None):
        line, out = self.run("log", file, ["log", *["-n", limit] * bool(limit), url(file)], stale, limit=limit)
        line["outcome"] = {0: "ok", 3: "ok"}.get(line["exit"], "failed")
        line["logged"] = [[it["version"], it["deleted"], it["request"][:16], it["author"][:16]] for it in objects(out)]
        return self.done(line)

    def copy_in(self, folder, count, rng):
        """Saves a new content under each of the folder's long names, by one `cp -r`."""
        local = self.home / f"in-{folder}"
        shutil.rmtree(local, ignore_errors=True)
        local.mkdir()
        sent, tags, fresh = {}, {}, []
        # Half of the contents were saved before, under other names, and are expiring about now. So saves race the collector.
        again = self.earlier.pop(rng.randrange(len(self.earlier) - 5)) if len(self.earlier) > 9 else []
        for n in range(count):
            data = again.pop() if again and n % 2 else make("bulk", rng.choice([50, 500, 3000, 3000, 9000, 60_000] + [70_000] * (n % 20 == 0)))
            fresh += [data] * (n % 2 == 0)
            (local / (name := f"{n:04}-{'x' * 150}")).write_bytes(data)
            sent[name[:4]], tags[name[:4]] = about(data)["sha"], about(data)["tag"]
        self.earlier.append(fresh)
        line, out = self.run("copy_in", ("bulk", folder), ["cp", "-r", local, f"keel://bulk/{folder}"], sent=sent, tags=tags)
        saved = {it["url"].rpartition("/")[2][:4]: it["version"] for it in objects(out) if it.get("outcome") == "saved" and it["url"][-1] != "/"}
        return self.done({**line, "saved": saved, "outcome": "ok" if line["exit"] == 0 else "unknown"})

    def copy_out(self, folder, stale=None):
        local = self.home / os.urandom(4).hex()
        line, out = self.run("copy_out", ("bulk", folder), ["cp", "-r", f"keel://bulk/{folder}", local], stale)
        got = {it["url"].rpartition("/")[2][:4]: [it["version"], about(open(it["local"], "rb").read())["sha"]] for it in objects(out) if "version" in it and "local" in it}
        shutil.rmtree(local, ignore_errors=True)
        return self.done({**line, "got": got, "outcome": {0: "ok", 3: "absent"}.get(line["exit"], "failed")})

    def sync(self, project, up, delete=False, kill_after=None):
        folder = self.home / f"sync-{project}"
        look = lambda: {name: about((folder / name).read_bytes())["sha"] for name in SYNCED if (folder / name).exists()}
        before, ends = look(), [folder, f"keel://{project}/sync"]
        line, out = self.run("sync", (project, "sync/"), ["sync", *["--delete"] * delete, *(ends if up else ends[::-1])], kill_after=kill_after, up=up, delete=delete, before=before)
        line.update(after=look(), outcome={0: "ok", 4: "conflict", 3: "absent"}.get(line["exit"], "unknown"))
        line["saved"] = {it["url"].rpartition("/")[2]: it["version"] for it in objects(out) if it.get("outcome") == "saved"}
        line["kept"] = [about(path.read_bytes())["sha"] for path in folder.glob(".keel-kept-*/*") if path.is_file()]
        return self.done(line)


class Gateway:
    def __init__(self, user, port, stale=None):
        self.user, self.stale, self.address, self.attempts = user, stale, f"{user.world.desks[user.site].ip}:{port}", threading.local()
        self.start()
        config = Config(signature_version="s3v4", retries={"mode": "standard", "total_max_attempts": 6}, s3={"addressing_style": "path"}, read_timeout=100, connect_timeout=5, proxies={})
        env = self.environment
        self.s3 = boto3.Session().client("s3", endpoint_url=f"http://{self.address}", aws_access_key_id=env["AWS_ACCESS_KEY_ID"], aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"], region_name="keel", config=config)
        self.s3.meta.events.register_first("needs-retry.s3", self.after_attempt)

    def start(self):
        user = self.user
        words = [*user.world.desks[user.site].enter, "keel", "--json", "s3", "--no-tls", "--listen", self.address, *["--max-stale", self.stale] * bool(self.stale)]
        with open(user.world.out / "logs" / f"gateway-{user.name}.log", "a") as log:
            self.process = user.world.spawn(words, env={**os.environ, "KEEL_HOME": str(user.profile)}, stdout=subprocess.PIPE, stderr=log)
        if first := self.process.stdout.readline():
            self.environment = json.loads(first)["environment"]

    def restart(self):
        if (code := self.process.poll()) is not None:
            self.user.world.note("died", server=f"gateway of {self.user.name}", code=code, excused=False, log="")
        self.process.kill()
        self.process.wait()
        self.start()

    def after_attempt(self, attempts, caught_exception, **_):
        self.attempts.n = attempts
        if attempts == 1 and getattr(self.attempts, "lose_reply", False):
            return 0.5  # The SDK sends the call again, after a pause in which others may write.
        return 0.4 if caught_exception and attempts < 6 else None

    def alternate_with(self, other):
        def redirect(request, **_):
            if request.context["retries"]["attempt"] % 2 == 0:
                request.url = request.url.replace(self.address, other.address)

        self.s3.meta.events.register("before-sign.s3", redirect)

    def call(self, op, file, method, lose_reply=False, **arguments):
        user, self.attempts.lose_reply = self.user, lose_reply
        line = {"op": op, "via": "s3", "phase": "run", "user": user.name, "key": user.key, "site": user.site, "project": file[0], "path": file[1], "stale": self.stale, "t0": now()}
        try:
            response = getattr(self.s3, method)(Bucket=file[0], **({"Key": file[1]} if file[1] else {}), **arguments)
            if "Body" in response:
                response["Body"] = response["Body"].read()
        except ClientError as error:
            response, line["err"] = error.response, str(error)[-700:]
        except (BotoCoreError, HTTPError) as error:
            response, line["err"] = {"ResponseMetadata": {}}, str(error)[-300:]
        line.update(t1=now(), status=response["ResponseMetadata"].get("HTTPStatusCode"), attempts=self.attempts.n)
        return line, response

    def write(self, op, file, method, more, **arguments):
        line, response = self.call(op, file, method, **arguments)
        line.update(more, outcome="unknown")
        if line["status"] in (200, 204) and response.get("VersionId", "").isdigit():
            line.update(outcome="ok", version=int(response["VersionId"]))
        elif line["status"] in (200, 204):
            line["wrong"] = f"a success with the version id {response.get('VersionId')}"
        elif line["status"] in (404, 409, 412) and (more.get("if_absent") or more.get("if_sha")):
            line["outcome"] = "conflict"
        elif line["status"] not in (None, 503) and "TimeTooSkewed" not in line["err"]:
            line.update(outcome="denied", wrong=f"a write ended with {line['status']}")
        return self.user.done(line)

    def put(self, file, data, seen=None, lose_reply=False):
        more, condition = about(data), {}
        if seen:
            more.update({"if_sha": seen["sha"]} if seen["outcome"] == "ok" else {"if_absent": True})
            condition = {"IfMatch": seen["etag"]} if seen["outcome"] == "ok" else {"IfNoneMatch": "*"}
        return self.write("put", file, "put_object", more, Body=data, lose_reply=lose_reply, **condition)

    def put_in_parts(self, file, data):
        def step(method, **arguments):
            line, response = self.call("part", file, method, **arguments)
            line.update(outcome="ok" if line["status"] == 200 else "unknown", step=method, size=len(data))
            if line["status"] not in (200, None, 503) and "TimeTooSkewed" not in line["err"]:
                line["wrong"] = f"{method} ended with {line['status']}"
            self.user.done(line)
            return response if line["status"] == 200 else None

        if begun := step("create_multipart_upload"):
            parts = []
            for n, at in enumerate(range(0, len(data), 5 << 20), 1):
                if not (sent := step("upload_part", UploadId=begun["UploadId"], PartNumber=n, Body=data[at : at + (5 << 20)])):
                    return
                parts.append({"PartNumber": n, "ETag": sent["ETag"]})
                time.sleep(random.random() * 8)  # Rings split and move meanwhile.
            self.write("put", file, "complete_multipart_upload", about(data), UploadId=begun["UploadId"], MultipartUpload={"Parts": parts})

    def get(self, file):
        line, response = self.call("get", file, "get_object")
        headers, line["outcome"] = response["ResponseMetadata"].get("HTTPHeaders", {}), "failed"
        if line["status"] == 200:
            line.update(outcome="ok", version=int(response["VersionId"]), etag=response["ETag"], **about(response["Body"]))
        elif line["status"] == 404 and "NoSuchKey" in line["err"]:
            line.update(outcome="absent", version=int(headers.get("x-amz-version-id", 0)))
        elif line["status"] not in (None, 503) and "TimeTooSkewed" not in line["err"]:
            line["wrong"] = f"a read ended with {line['status']}"
        return self.user.done(line)


class Site:
    """`keel web`, driven as its own script drives it."""

    def __init__(self, user, port):
        self.user, self.address = user, f"{user.world.desks[user.site].ip}:{port}"
        with open(user.world.out / "logs" / f"gateway-web-{user.name}.log", "a") as log:
            self.process = user.world.spawn([*user.world.desks[user.site].enter, "keel", "--json", "web", "--no-tls", "--listen", self.address], env={**os.environ, "KEEL_HOME": str(user.profile)}, stdout=subprocess.PIPE, stderr=log)
        self.url = json.loads(self.process.stdout.readline())["url"]
        token = self.url.rpartition("=")[2]
        _, headers, _ = self.ask("GET", f"/?token={token}", {})
        self.projects, self.headers = headers["location"], {"Cookie": headers["set-cookie"].partition(";")[0], "Origin": f"http://{self.address}"}

    def ask(self, method, path, headers, body=None):
        connection = http.client.HTTPConnection(self.address, timeout=200)
        try:
            connection.request(method, path, body, headers)
            answer = connection.getresponse()
            return answer.status, answer.headers, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return None, {}, repr(error).encode()
        finally:
            connection.close()

    def call(self, op, file, method, route, query="", body=None, headers=None, **more):
        user = self.user
        line = {"op": op, "via": "web", "phase": "run", "user": user.name, "key": user.key, "site": user.site, "project": file[0], "path": file[1], "stale": None, **more, "t0": now()}
        status, headers, said = self.ask(method, f"{self.projects}/{file[0]}/{route}?path={file[1]}{query}", {**self.headers, **(headers or {})}, body)
        line.update(t1=now(), status=status, **({} if status in (200, 303) else {"err": re.sub("<[^>]*>", " ", said.decode(errors="replace"))[-400:]}))
        return line, headers, said

    def latest(self, file):
        line, _, said = self.call("get", file, "POST", "latest", body=b'[{"name": ""}]', outcome="failed")
        return line, json.loads(said)[0] if line["status"] == 200 else None

    def get(self, file):
        line, page = self.latest(file)
        if line["status"] == 200 and page["latest"] == "0":  # Only a guess for an upload's condition. A download must agree.
            second, _, _ = self.call("get", file, "GET", "content", outcome="failed")
            if second["status"] == 200:
                return self.get(file)
            line = {**second, "status": 200} if second["status"] == 404 else second
        if line["status"] == 200 and not page["live"]:
            line.update(outcome="absent", version=int(page["latest"]))
        elif line["status"] == 200:
            second, headers, data = self.call("get", file, "GET", "content", f"&version={page['latest']}", outcome="failed")
            line = {**second, "t0": line["t0"]}
            if line["status"] == 200:
                inert = "sandbox" in headers["content-security-policy"] and headers["content-disposition"].startswith("attachment") and headers["x-content-type-options"] == "nosniff"
                line.update(outcome="ok", version=int(page["latest"]), inert=inert, **about(data))
        return self.user.done(line)

    def change(self, op, file, latest, route, query="", body=None, **more):
        """`latest` is the version that the page showed."""
        line, headers, said = self.call(op, file, "PUT" if body else "POST", route, f"{query}&latest={latest}", body, if_version=latest, **more)
        line["outcome"] = {200: "ok", 303: "ok", 409: "conflict", 403: "denied"}.get(line["status"], "unknown")
        if line["outcome"] == "ok":  # A delete does not say its number. The audit's log must agree with this one.
            line["version"] = latest + 1 if op == "delete" else number("version", re.sub("<[^>]*>", "", said.decode()) if body else headers["location"].replace("=", " "))
        return self.user.done(line)


class Load:
    private = ["--private", "--no-recovery-key"]

    def __init__(self, world, projects, seed, pause=0.25, large=0.04, bulk=0, slow=1, deletes=False, quota=False, wide=False, more=False):
        """`projects` has f and the home for each name. `secret` is private, and `brief` keeps three old versions."""
        self.world, self.projects, self.seed, self.pause, self.large, self.running, self.threads = world, projects, seed, pause, large, True, []
        sites = world.sites
        botocore.auth.get_current_datetime = lambda: datetime.datetime.utcfromtimestamp(now() + world.skipped)
        self.owner = User(world, "owner", sites[1]).enrol()
        self.users = [User(world, f"user{n}", sites[(2 * n + n // 3) % len(sites)]) for n in range(4)]
        self.guest = User(world, "guest", sites[-1])
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(User.enrol, [*self.users, self.guest]))
            list(pool.map(lambda p: self.owner.insist("project", "create", p, "--faults", projects[p][0], "--home", projects[p][1], *self.private * (p == "secret")), projects))
            list(pool.map(lambda p: [user.join(self.owner, p) for user in self.users], projects))
            own = Gateway(self.owner, 9100)
            self.buckets = [p for p in projects if p != "brief"]
            list(pool.map(lambda p: own.s3.put_bucket_versioning(Bucket=p, VersioningConfiguration={"Status": "Enabled"}), self.buckets))
            own.process.kill()
            if "brief" in projects:
                self.owner.insist("project", "set", "brief", "--keep-versions", 3)
            self.first = next(iter(projects))
            slots = [(p, slot) for p in list(projects)[:2] for slot in SLOTS[::3] + SLOTS[1:2]]
            list(pool.map(lambda file: self.owner.put(file, make(file[0], random.choice([100, 100, 200_000])), if_absent=True), slots))
        self.bulk, self.slow, self.briefly = bulk, slow, []
        if bulk:  # Enough churn that logs turn over, and that maps and packs are rewritten.
            self.owner.insist("project", "create", "bulk", "--faults", projects[self.first][0], "--home", projects[self.first][1])
            self.owner.insist("project", "set", "bulk", "--keep-versions", 2)
            for user in self.users[2:]:
                user.join(self.owner, "bulk")
        self.deletes, self.quota, self.wide, self.capped, self.site = deletes, quota, wide, [], Site(self.users[1], 9003)
        for name in ["capped"] * quota + ["wide"] * wide:
            self.owner.insist("project", "create", name, "--faults", projects[self.first][0], "--home", projects[self.first][1])
        if quota:
            self.owner.insist("project", "set", "capped", "--quota", f"{QUOTA}B")
        if wide:
            (folder := self.owner.home / "wide").mkdir()
            for name in ["a", *[f"m{n}" for n in range(WIDE)]]:
                (folder / name).touch()
            self.owner.insist("cp", "-r", folder, "keel://wide/f")
            self.users[0].join(self.owner, "wide")
        self.more, self.aged = more, []
        if more:
            self.member = User(world, "member", sites[2]).enrol()
            world.keel(world.admin, "admin", "group", "lab", "--manager", "owner", "--yes", must=True)
            self.owner.insist("share", self.first, "@lab", "--right", "write")
            self.owner.insist("project", "create", "aging", "--faults", projects[self.first][0], "--home", projects[self.first][1])
            self.owner.insist("project", "set", "aging", "--keep-for", f"{KEEP_FOR}s")
        self.gateways = [Gateway(self.users[0], 9000), Gateway(self.users[0], 9001), Gateway(self.users[1], 9002, 3600)]
        self.gateways[0].alternate_with(self.gateways[1])
        world.note("projects", projects=projects, keeps={"brief": 3}, quota=QUOTA, wide=WIDE, keep_for=KEEP_FOR)

    def start(self):
        jobs = [(self.commands, user) for user in self.users for _ in (0, 1)] + [(self.calls, gateway) for gateway in self.gateways]
        jobs += [(self.moves, self.users[2]), (self.moves, self.users[3]), (self.syncs, self.users[2]), (self.syncs, self.users[3]), (self.rights, self.guest), (self.outcomes, None)]
        jobs += [(self.trickles, user) for user in self.users[: self.slow]]
        jobs += [(self.copies, self.users[2]), (self.copies, self.users[3])] * bool(self.bulk)
        jobs += [(self.pages, self.site)] + [(self.fills, self.owner)] * self.quota + [(self.swings, self.owner), (self.long_lists, self.users[0])] * self.wide
        jobs += [(self.groups, self.member), (self.ages, self.owner), (self.links, self.gateways[1])] if self.more else []
        for n, (job, who) in enumerate(jobs):
            self.threads.append(threading.Thread(target=self.repeat, args=(job, who, random.Random(f"{self.seed} {n}")), daemon=True))
            self.threads[-1].start()

    def repeat(self, job, who, rng):
        while self.running:
            try:
                job(who, rng)
            except Exception as error:
                self.world.note("recorder_error", error=f"{job.__name__}: {error!r}")
            time.sleep(rng.random() * 2 * self.pause)

    def stop(self):
        self.running = False
        for thread in self.threads:
            thread.join()
        for gateway in self.gateways:
            gateway.restart()
            gateway.process.kill()
        if (code := self.site.process.poll()) is not None:
            self.world.note("died", server="the web site", code=code, excused=False, log="")
        self.site.process.kill()

    def content(self, project, rng):
        return make(project, rng.choice(LARGE if rng.random() < self.large else SIZES))

    def commands(self, user, rng):
        project = rng.choice(list(self.projects))
        file, stale = (project, rng.choice(REGISTERS)), rng.choice([2, 3600, 3600])
        act = rng.choice(["put"] * 3 + ["race"] * 2 + ["plain"] * 5 + ["fresh"] * 3 + ["new"] * 2 + ["delete", "create", "old", "ls", "ls", "log", "impatient", "killed", "restore"])
        if act == "new" and project != "secret" and len(self.briefly) > 12:  # Content that has expired elsewhere, or soon will.
            user.put((project, f"{rng.choice('abcdefghijklmnopqrtuvwxyz')}/u{os.urandom(4).hex()}"), self.briefly.pop(rng.randrange(10)), if_version=0, again=True)
        elif act == "put":
            saved = user.put(file, data := self.content(project, rng))
            self.briefly += [data] * (project == "brief" and saved["outcome"] == "ok")
            user.get(file, stale)
            if saved["outcome"] == "ok":
                user.cat_range(file, saved["version"], data, rng)
        elif act == "new":
            user.put((project, f"{rng.choice('abcdefghijklmnopqrtuvwxyz')}/u{os.urandom(4).hex()}"), self.content(project, rng), if_version=0)
        elif act == "race" and (version := user.get(file).get("version")) is not None:
            rival = threading.Thread(target=rng.choice([lambda: user.delete(file, version), lambda: user.put(file, make(project, 100), version)]))
            rival.start()
            user.put(file, self.content(project, rng), version)
            rival.join()
        elif act in ("plain", "fresh"):
            user.get(file, stale if act == "plain" else None)
        elif act == "delete":
            user.delete(file)
        elif act == "create":
            user.put(file, make(project, 100), if_absent=True)
        elif act in ("old", "restore"):
            old = user.get(file, stale, max(1, (user.get(file, stale).get("version") or 1) - rng.randint(0, 4)))
            if act == "restore" and old["outcome"] == "ok":
                user.restore(file, old)
        elif act == "ls":
            user.list(project, rng.choice([None, stale]))
        elif act == "log":
            user.log(file, rng.choice([None, stale]), 5)
        elif act == "impatient":
            user.put(file, make(project, 900), timeout=round(rng.uniform(0.05, 0.4), 2))
        elif act == "killed":
            user.put(file, self.content(project, rng), kill_after=rng.uniform(0.02, 0.5))

    def calls(self, gateway, rng):
        project = rng.choice(self.buckets)
        file, act = (project, rng.choice(REGISTERS)), rng.choice(["put"] * 3 + ["get"] * 8 + ["race"] * 3 + ["lost reply"] * 2 + ["delete"])
        if rng.random() < self.large / 2:
            gateway.put_in_parts(file, make(project, 5_600_000))
        elif act in ("put", "lost reply"):
            gateway.put(file, self.content(project, rng), lose_reply=act != "put")
            gateway.get(file)
        elif act == "get":
            gateway.get(file)
        elif act == "race" and (seen := gateway.get(file))["outcome"] != "failed":
            gateway.put(file, make(project, 200), seen, lose_reply=rng.random() < 0.3)
        elif act == "delete":
            gateway.write("delete", file, "delete_object", {}, lose_reply=rng.random() < 0.3)

    def moves(self, user, rng):
        project = rng.choice(list(self.projects)[:2])
        live = {path for path, _ in user.list(project, 3600)["listed"]}
        if sources := [slot for slot in SLOTS if slot in live]:
            source = rng.choice(sources)
            free = [slot for slot in SLOTS if slot not in live]
            if not free or len(sources) > 6:  # Moves that were cut short have left copies.
                user.delete((project, source))
            else:
                user.move((project, source), (project, rng.choice(free)), rng.uniform(0.05, 0.8) if rng.random() < 0.1 else None)
        time.sleep(self.pause * 2)

    def syncs(self, user, rng):
        folder = user.home / f"sync-{self.first}"
        folder.mkdir(exist_ok=True)
        if rng.random() < 0.5:
            (folder / (name := rng.choice(SYNCED))).write_bytes(data := make(self.first, rng.choice(SIZES)))
            self.world.note("edit", user=user.name, project=self.first, path=f"sync/{name}", **about(data))
        if self.deletes and rng.random() < 0.2:
            (folder / rng.choice(SYNCED)).unlink(missing_ok=True)
        line = user.sync(self.first, rng.random() < 0.6, self.deletes and rng.random() < 0.5, rng.uniform(0.1, 1) if self.deletes and rng.random() < 0.15 else None)
        if line["outcome"] == "conflict" and rng.random() < 0.5:  # The user gives up the local copies.
            for name in SYNCED:
                if f"/{name}" in line["err"]:
                    (folder / name).unlink(missing_ok=True)
        time.sleep(self.pause * 3)

    def pages(self, site, rng):
        project = rng.choice(self.buckets)
        seen = site.get(file := (project, rng.choice(REGISTERS)))
        if seen["outcome"] == "failed":
            return
        time.sleep(rng.choice([0, 0, 2]))  # Others save while the page is shown.
        act, latest, data = rng.choice(["upload"] * 3 + ["delete", "restore", "no session", "another site"]), seen["version"], self.content(project, rng)
        if act in ("no session", "another site"):
            data = make(project, 100)
            site.change("put", file, latest, "content", body=data, headers={"Cookie": "a=b"} if act == "no session" else {"Origin": "http://elsewhere"}, intruder=act, **about(data))
        elif act == "upload" or seen["outcome"] == "absent":
            site.change("put", file, latest, "content", body=data, **about(data))
        elif act == "delete":
            site.change("delete", file, latest, "delete")
        else:
            site.change("put", file, latest, "restore", f"&version={latest}", restored=latest, sha=seen["sha"], size=seen["size"], tag=seen["tag"])

    def fills(self, user, rng):
        """One writer keeps a project at its quota, while it splits. Each refusal is followed by erasing some files."""
        file, size = ("capped", f"{rng.choice('abcdefghijklmnopqrstuvwxyz')}/{os.urandom(4).hex()}"), rng.choice([30_000, 60_000, 200_000, 400_000] * 4 + [8_000_000])
        line, _ = user.run("capped", file, ["cp", "-", url(file)], content=os.urandom(size), size=size)
        user.done({**line, "outcome": {0: "ok", 6: "denied"}.get(line["exit"], "unknown")})
        self.capped += [(file, size)] * (line["exit"] == 0)
        for _ in range(min(2, len(self.capped)) * (line["exit"] == 6 and size < QUOTA)):
            file, size = self.capped.pop(rng.randrange(len(self.capped)))
            for words in (["rm"], ["rm", "--erase-version", 1]):
                line, _ = user.run("free", file, [*words, url(file)], size=size * (len(words) > 1))
                user.done({**line, "outcome": {0: "ok", 6: "denied"}.get(line["exit"], "unknown")})
                if line["exit"] != 0:
                    break

    def swings(self, user, rng):
        """One file is moved from end to end of a folder that takes several pages to list."""
        for source, to in ("az", "za"):
            line, out = user.run("swing", ("wide", f"f/{source}"), ["mv", f"keel://wide/f/{source}", f"keel://wide/f/{to}"])
            user.done({**line, "outcome": {0: "ok", 3: "absent", 4: "conflict"}.get(line["exit"], "unknown"), "atomic": line["exit"] != 0 or objects(out)[-1]["atomic"]})

    def long_lists(self, user, rng):
        line, out = user.run("long_ls", ("wide", "f/"), ["ls", "-r", "keel://wide/f/"], rng.choice([None, 3600]))
        names = [it["path"] for it in objects(out) if "version" in it]
        user.done({**line, "outcome": "failed" if line["exit"] != 0 else "ok", "ends": [name for name in names if name in ("f/a", "f/z")], "others": sum(name.startswith("f/m") for name in names)})

    def trickles(self, user, rng):
        project = rng.choice(self.buckets)
        user.trickle((project, rng.choice(REGISTERS)), make(project, 14_000_000), rng.uniform(8, 30))

    def copies(self, user, rng):
        if user is self.users[2]:
            user.copy_in(rng.choice(FOLDERS), self.bulk, rng)
        else:
            user.copy_out(rng.choice(FOLDERS), rng.choice([None, 3600]))
            time.sleep(3)

    def rights(self, guest, rng):
        project = self.first
        for words in (["share", project, guest.key, "--right", "write"], ["unshare", project, guest.key]):
            if rng.random() < 0.3:  # A first try that is cut short may be held up somewhere.
                line, _ = self.owner.run("right", (project, ""), words, kill_after=rng.uniform(0.1, 0.8), what=words[0])
                self.owner.done({**line, "outcome": "ok" if line["exit"] == 0 else "unknown"})
            while self.running:
                line, _ = self.owner.run("right", (project, ""), words, what=words[0])
                self.owner.done({**line, "outcome": "ok" if line["exit"] == 0 else "unknown"})
                if line["exit"] == 0:
                    for path in rng.sample(REGISTERS, 3):
                        guest.put((project, path), make(project, 100), has_right=words[0] == "share")
                    guest.get((project, rng.choice(REGISTERS)), has_right=words[0] == "share")
                    break
                time.sleep(1)
            time.sleep(self.pause * 4)

    def groups(self, member, rng):
        """A user's only right is that of a group, which she joins and leaves. Some first tries are cut short."""
        for what in ("add", "remove"):
            kill_after = rng.uniform(0.1, 1) if rng.random() < 0.3 else None
            while self.running:
                line, _ = self.owner.run("right", (self.first, ""), ["group", what, "lab", member.key], kill_after=kill_after, what=f"group {what}")
                self.owner.done({**line, "outcome": "ok" if line["exit"] == 0 else "unknown"})
                if line["exit"] == 0:
                    for path in rng.sample(REGISTERS, 3):
                        member.put((self.first, path), make(self.first, 100), has_right=what == "add")
                    member.get((self.first, rng.choice(REGISTERS)), has_right=what == "add")
                    break
                kill_after = time.sleep(1)

    def ages(self, user, rng):
        """One writer replaces a file, and reads its versions from around the age at which they expire."""
        file, data = ("aging", "a"), make("aging", rng.choice([100, 100_000]))
        line, out = user.run("age_put", file, ["cp", "-", url(file)], content=data)
        user.done({**line, "outcome": "ok" if line["exit"] == 0 else "unknown", "version": (version := objects(out)[-1]["version"] if line["exit"] == 0 else None)})
        self.aged += [(version, data)] * bool(version)
        for version, data in rng.sample(self.aged[-25:], min(3, len(self.aged))):
            line, out = user.run("age_get", file, ["cat", "--version", version, url(file)], asked=version)
            line["outcome"] = "ok" if line["exit"] == 0 else "gone" if line["exit"] == 3 and "expired" in line["err"] else "failed"
            user.done({**line, **({"wrong": "other bytes than were saved"} if line["exit"] == 0 and out != data else {})})

    def links(self, gateway, rng):
        """Saves by presigned URLs. Those that have lapsed, last too long or were changed must be refused, and save nothing."""
        user, flaw = gateway.user, rng.choice([None, None, "lapsed", "too long", "another key", "another method", "extended"])
        file, data = (self.first, f"{rng.choice('bkw')}/u{os.urandom(4).hex()}"), make(self.first, 900)
        where = dict(Bucket=file[0], Key=file[1] + "x" * (flaw == "another key"))
        link = gateway.s3.generate_presigned_url("get_object" if flaw == "another method" else "put_object", where, {"lapsed": 1, "extended": 1, "too long": 7 * 86400 + 1}.get(flaw, 7 * 86400))
        link = link.replace(where["Key"], file[1]).replace("Expires=1&", "Expires=999&" if flaw == "extended" else "Expires=1&")
        time.sleep(3 * (flaw == "lapsed"))
        line = {"op": "put", "via": "s3", "phase": "run", "user": user.name, "key": user.key, "site": user.site, "project": file[0], "path": file[1], "stale": None, "attempts": 1, "presigned": flaw or "sound", **about(data), "t0": now()}
        connection = http.client.HTTPConnection(gateway.address, timeout=200)
        try:
            connection.request("PUT", link.partition(gateway.address)[2], data)
            answer = connection.getresponse()
            line.update(status=answer.status, err=answer.read().decode(errors="replace")[-400:], version=int(answer.headers.get("x-amz-version-id", 0)))
        except (OSError, http.client.HTTPException) as error:
            line.update(status=None, err=repr(error))
        connection.close()
        user.done({**line, "t1": now(), "outcome": {200: "ok", 400: "denied", 403: "denied"}.get(line["status"], "unknown")})

    def outcomes(self, _, rng):
        for user in self.users:
            if user.unsettled and not user.settle(first := user.unsettled.pop(0)):
                user.unsettled.append(first)
        time.sleep(1)
