#!/usr/bin/env python3
# marks: timing
"""Li invites the site after the backup. A restore brings back a code that her sign-out had withdrawn.

The site starts after the recovery. With --control she invites the site before the backup.
"""

import atexit
import base64
import html
import http.cookiejar
import http.server
import json
import os
import re
import secrets
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlencode, urljoin, urlsplit

from cluster import Cluster, enter
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

enter()
control = "--control" in sys.argv
c = Cluster(["a-1", "b-1", "c-1", "d-1"])
os.environ |= {"KEEL_HOME": os.path.abspath("admin"), "KEEL_LAB_PASSWORD": "secret"}


def end(bugs):
    print("\n".join("BUG: " + bug for bug in bugs) or "RIGHT")
    sys.exit(1 if bugs else 0)


def keel(*words, home=None, text=None, check=True):
    """With no home, this is the administrator."""
    env = os.environ | ({"KEEL_HOME": os.path.abspath(home)} if home else {})
    done = subprocess.run(["keel", *words], env=env, input=text or "", capture_output=True, text=True, timeout=120)
    assert not check or done.returncode == 0, (words, done.stderr)
    return done


def enrol(name):
    keel("admin", "invite", name, "--yes")
    keel("login", f"{name}.invite", home=name)


class Site:
    """Set up as docs/run/site.md says."""

    def __init__(self, name, issuer=None, group="lab", invitations=300, more=""):
        enrol(name)
        keel("admin", "group", group, "--manager", name, "--invitations", str(invitations), "--yes")
        first = [] if os.path.exists(f"{group}.key") else ["--new-key"]
        keel("group", "charter", group, name, "--lab-key", f"{group}.key", *first, "--out", f"{name}.charter")
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.name, self.listen = name, f"127.0.0.1:{probe.getsockname()[1]}"
        self.url = f"http://{self.listen}"
        with open(f"{name}.toml", "w") as file:
            file.write(
                f'address = "{self.url}"\ncharter = "{name}.charter"\n[provider]\n'
                f'issuer = "{issuer or os.environ["KEEL_LAB_ISSUER"]}"\nclient_id = "keel-demo"\n'
                f'client_secret = "{os.environ["KEEL_LAB_PASSWORD"]}"\n{more}\n'
            )
        self.start()
        atexit.register(self.stop)

    def start(self):
        command = ["keel", "web", "--json", "--listen", self.listen, "--lab", f"{self.name}.toml"]
        env = os.environ | {"KEEL_HOME": os.path.abspath(self.name)}
        self.process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=open(f"{self.name}.log", "a"))
        assert self.process.stdout.readline()

    def stop(self):
        self.process.kill()
        self.process.wait()


class Stay(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_):
        return None


class Visitor:
    """It keeps cookies, and follows no redirect by itself."""

    def __init__(self, site):
        self.url, self.cookies = site.url, http.cookiejar.CookieJar()
        self.opener = urllib.request.build_opener(
            urllib.request.HTTPCookieProcessor(self.cookies), Stay, urllib.request.ProxyHandler({})
        )

    def ask(self, address, form=None, method=None):
        data = urlencode(form).encode() if isinstance(form, dict) else form
        request = urllib.request.Request(
            urljoin(self.url, address), data, {"Sec-Fetch-Site": "same-origin"}, method=method
        )
        try:
            answer = self.opener.open(request, timeout=100)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            page = answer.read().decode(errors="replace")
        words = " ".join(
            html.unescape(re.sub(r"<[^>]*>", " ", page.split("<main")[-1].partition(">")[2] or page)).split()
        )
        return SimpleNamespace(status=answer.status, to=answer.headers["Location"] or "", page=page, words=words)

    def arrive(self, name):
        """Signs in at the provider, and returns the site's answer."""
        typed = {"username": name, "password": os.environ["KEEL_LAB_PASSWORD"]}
        return self.ask(self.ask(self.ask("/sign-in").to, typed).to)

    def sign_in(self, name, invitation=None):
        """A newcomer presses "Create my account", or gives an invitation under "I already use Keel"."""
        answer = self.arrive(name)
        if "/join" in answer.to:
            answer = self.ask(answer.to, {"invitation": open(invitation).read()} if invitation else {})
        return answer


def b64(data):
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).decode().rstrip("=")


class Provider(http.server.ThreadingHTTPServer):
    """A small provider. It remembers who signed in, as real ones do, and obeys prompt=login and max_age=0."""

    request_queue_size = 256

    def __init__(self, in_token=lambda name: {"preferred_username": name}):
        super().__init__(("127.0.0.1", 0), Pages)
        self.issuer, self.in_token = f"http://127.0.0.1:{self.server_port}", in_token
        self.key, self.codes, self.sessions, self.passwords = (rsa.generate_private_key(65537, 2048), {}, {}, 0)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def token(self, claims):
        signed = f"{b64({'alg': 'RS256', 'kid': '1'})}.{b64(claims)}"
        return f"{signed}.{b64(self.key.sign(signed.encode(), padding.PKCS1v15(), hashes.SHA256()))}"

    def keys(self):
        return [
            dict(kty="RSA", kid="1", e="AQAB", n=b64(self.key.public_key().public_numbers().n.to_bytes(256, "big")))
        ]


class Pages(http.server.BaseHTTPRequestHandler):
    def send(self, body, status=200, **headers):
        is_page = isinstance(body, str)
        body = (body if is_page else json.dumps(body)).encode()
        self.send_response(status)
        kind = {"Content_Type": "text/html" if is_page else "application/json", "Cache_Control": "no-store"}
        for name, value in (kind | {"Content_Length": len(body)} | headers).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def send_back(self, session, **headers):
        asked, code = dict(parse_qsl(urlsplit(self.path).query)), secrets.token_hex()
        self.server.codes[code] = (*session, asked["nonce"])
        self.send(
            "", 303, Location=f"{asked['redirect_uri']}?{urlencode(dict(code=code, state=asked['state']))}", **headers
        )

    def do_GET(self):
        path, asked, at = (urlsplit(self.path).path, dict(parse_qsl(urlsplit(self.path).query)), self.server.issuer)
        if path == "/authorize":
            session = self.server.sessions.get("".join(re.findall(r"idp=(\w+)", self.headers["Cookie"] or "")))
            if session and asked.get("prompt") != "login" and asked.get("max_age") != "0":
                return self.send_back(session)
            self.send(
                "<form method=post><input id=username name=username><input name=password type=password>"
                "<button>Go</button></form>"
            )
        elif path == "/keys":
            self.send(dict(keys=self.server.keys()))
        elif path == "/userinfo":
            name = bytes.fromhex(self.headers["Authorization"].split()[1]).decode()
            self.send(dict(sub=f"id-{name}", preferred_username=name, email=f"{name}@uni.example", email_verified=True))
        else:
            self.send(
                dict(
                    issuer=at,
                    authorization_endpoint=f"{at}/authorize",
                    token_endpoint=f"{at}/token",
                    userinfo_endpoint=f"{at}/userinfo",
                    jwks_uri=f"{at}/keys",
                    response_types_supported=["code"],
                    subject_types_supported=["public"],
                    id_token_signing_alg_values_supported=["RS256"],
                )
            )

    def do_POST(self):
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        if self.path != "/token":
            if form.get("password") != os.environ["KEEL_LAB_PASSWORD"]:
                return self.send("wrong password", 403)
            self.server.passwords += 1
            cookie = secrets.token_hex()
            self.server.sessions[cookie] = (form["username"], int(time.time()))
            return self.send_back(self.server.sessions[cookie], Set_Cookie=f"idp={cookie}; HttpOnly")
        if form["code"] not in self.server.codes:
            return self.send(dict(error="invalid_grant"), 400)
        (name, since, nonce), now = (self.server.codes.pop(form["code"]), int(time.time()))
        claims = dict(
            iss=self.server.issuer,
            aud="keel-demo",
            sub=f"id-{name}",
            nonce=nonce,
            iat=now,
            exp=now + 300,
            auth_time=since,
        )
        token = self.server.token(claims | self.server.in_token(name))
        self.send(dict(access_token=name.encode().hex(), token_type="Bearer", id_token=token))

    def log_message(self, *_):
        pass


def backup():
    time.sleep(2)
    servers = list(c.p)
    c.stop(*servers)
    for name in servers:
        subprocess.run(f"rm -rf {name}.backup; cp -a --sparse=always {name} {name}.backup", shell=True, check=True)
    c.start(*servers)
    assert c.well()


def restore():
    """The runbook's "After a restore from backups"."""
    servers = list(c.p)
    c.stop(*servers)
    for name in servers:
        subprocess.run(f"rm -r {name} && mv {name}.backup {name} && touch {name}/data/restored", shell=True, check=True)
    c.start(*servers)
    time.sleep(8)
    c.must("admin", "admin", "recover", "--yes")


def show(*words, home=None, text=None):
    done = keel(*words, home=home, text=text, check=False)
    print(f"{home or 'admin'}$ keel {' '.join(words)} -> {done.returncode}", (done.stdout + done.stderr).strip()[:700])
    return done


def begin_login(name, url):
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    env = os.environ | {"KEEL_HOME": os.path.abspath(name)}
    login = subprocess.Popen(["keel", "login", url, "--device", name], env=env, **pipes)
    return login, next(line for line in login.stderr if re.fullmatch(r"\s+\w{64}\s", line)).strip()


class Keeper(http.server.BaseHTTPRequestHandler):
    """It stands for a machine that has fetched its invitation, and uses it only later."""

    def do_GET(self):
        self.send_response(200 if welcome else 204)
        self.end_headers()
        self.wfile.write(welcome or b"")

    def log_message(self, *_):
        pass


site = Site("site", Provider().issuer)
desk, welcome = Visitor(site), None
enrol("li")
keel("project", "create", "diary", home="li")
keel("cp", "-", "keel://diary/f", home="li", text="dear diary")
control or backup()
keel("device", "invite", "--out", "site.device", home="li")
assert desk.sign_in("li", "site.device").status == 303
control and backup()
keeper = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Keeper)
threading.Thread(target=keeper.serve_forever, daemon=True).start()
login, code = begin_login("his", f"http://127.0.0.1:{keeper.server_port}")
assert desk.ask("/devices", {"code": code}).status == 303
fetched = desk.ask(f"/welcome/{code}").page.encode()
assert desk.ask("/sign-out", {}).to == "/"
site.stop()
restore()
site.start()
time.sleep(10)
keel("accept-loss")
show("accept-loss", home="li")
desk.sign_in("li")
desk.ask("/accept-loss", {})
keel("admin", "confirm", "--yes")
time.sleep(5)
show("device", "ls", home="li")
welcome = fetched
print("login:", login.wait(60), login.stderr.read()[-300:])
read = show("cat", "keel://diary/f", home="his")
assert read.stdout or login.returncode
end(["his machine joined with the withdrawn code"] if read.stdout == "dear diary" else [])
