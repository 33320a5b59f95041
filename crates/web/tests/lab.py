"""A lab's site over HTTPS, set up as the manual says, and a client for it that is no browser."""

import html
import http.cookiejar
import json
import re
import socket
import ssl
import urllib.error
import urllib.request
from types import SimpleNamespace
from urllib.parse import urlencode, urljoin

import trustme


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def demo_provider(cluster):
    return dict(
        issuer=cluster.environment["KEEL_LAB_ISSUER"],
        client_id="keel-demo",
        client_secret=cluster.environment["KEEL_LAB_PASSWORD"],
    )


class Lab:
    def __init__(self, cluster, folder, group, invitations=10):
        self.cluster, self.folder, self.group, self.invitations = cluster, folder, group, invitations
        self.authority = trustme.CA()
        self.trusted, self.pem = folder / "ca.pem", folder / "site.pem"
        self.authority.cert_pem.write_to_path(self.trusted)
        self.authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(self.pem)

    def start_site(self, name, provider, port=None):
        """Enrols a site, charters it and starts it. Returns its address."""
        folder, key = self.folder / name, self.folder / "lab.key"
        folder.mkdir()
        self.profile = self.cluster.enrol(name, folder)
        self.cluster.keel(
            "admin", "group", self.group, "--manager", name, "--invitations", str(self.invitations), "--yes"
        )
        is_first = [] if key.exists() else ["--new-key"]
        self.cluster.keel(
            "group", "charter", self.group, name, "--lab-key", key, *is_first, "--out", folder / "charter.keel"
        )
        self.listen, self.settings = f"127.0.0.1:{port or free_port()}", folder / "site.toml"
        lines = [f'address = "https://{self.listen}"', 'charter = "charter.keel"', 'quota = "50 MB"', "[provider]"]
        self.settings.write_text(
            "\n".join(lines + [f"{name} = {json.dumps(value)}" for name, value in provider.items()])
        )
        return self.run()

    def run(self):
        options = ["--listen", self.listen, "--tls-cert", self.pem, "--tls-key", self.pem, "--lab", self.settings]
        self.url = self.cluster.web(*options, KEEL_HOME=str(self.profile), SSL_CERT_FILE=str(self.trusted))
        self.process = self.cluster.sites[-1]
        return self.url

    def restart(self):
        self.process.kill()
        self.process.wait()
        self.run()


class Stay(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_):
        return None


class Client:
    """It keeps cookies, and follows a redirect only when told to."""

    def __init__(self, lab):
        self.url, self.password = lab.url, lab.cluster.environment["KEEL_LAB_PASSWORD"]
        self.cookies = http.cookiejar.CookieJar()
        self.tls = ssl.create_default_context(cafile=lab.trusted)
        handlers = [urllib.request.HTTPSHandler(context=self.tls), urllib.request.HTTPCookieProcessor(self.cookies)]
        self.opener = urllib.request.build_opener(*handlers, Stay, urllib.request.ProxyHandler({}))

    def ask(self, url, form=None, method=None, **headers):
        data = urlencode(form).encode() if isinstance(form, dict) else form
        request = urllib.request.Request(
            urljoin(self.url, url), data, {"Sec-Fetch-Site": "same-origin"} | headers, method=method
        )
        try:
            answer = self.opener.open(request, timeout=300)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            body = answer.read()
        text = html.unescape(body.decode(errors="replace"))
        return SimpleNamespace(
            status=answer.status, headers=answer.headers, to=answer.headers["Location"], body=body, text=text
        )

    def visit_provider(self, name, next=""):
        """Returns the address to which the provider sends the browser back."""
        provider = self.ask("/sign-in?" + urlencode({"next": next})).to
        return self.ask(provider, {"username": name, "password": self.password}).to

    def sign_in(self, name):
        """Returns the last answer. A newcomer creates her account."""
        answer = self.ask(self.visit_provider(name))
        return self.ask(answer.to, {}) if "/join" in (answer.to or "") else answer

    def key(self):
        return re.search(r'id="key">(\w+)', self.ask("/devices").text)[1]
