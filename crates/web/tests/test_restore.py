"""A restore from backups, for people who have only their lab's site."""

import contextlib
import http.client
import http.server
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import PATIENCE_S, Cluster, eventually
from test_sign_in import invite_site, is_denied, log_in, member, members_of

from lab import Client, Lab, demo_provider

FORM = "application/x-www-form-urlencoded"


@pytest.fixture
def cluster():
    with Cluster("keel", "demo") as cluster:
        yield cluster


class Servers:
    """The demo's servers, which the test takes over."""

    def __init__(self, cluster, backups):
        self.folders = sorted((Path(cluster.environment["KEEL_HOME"]).parent / "servers").iterdir())
        self.backups, self.running = backups, []
        for folder in self.folders:
            os.kill(int((folder / "server.pid").read_text()), signal.SIGKILL)
        eventually("the servers to stop", lambda: not any((it / "server.pid").exists() for it in self.folders))

    def start(self):
        quiet = dict(stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.running = [subprocess.Popen(["keel", "serve", "--exit-with-parent", it], **quiet) for it in self.folders]

    def close(self):
        while self.running:
            server = self.running.pop()
            server.kill()
            server.communicate()

    def back_up(self):
        self.backups.mkdir()
        subprocess.run(["cp", "-a", "--sparse=always", *self.folders, self.backups], check=True)

    def restore(self):
        self.close()
        for folder in self.folders:
            subprocess.run(["rm", "-r", folder], check=True)
            subprocess.run(["mv", self.backups / folder.name, folder], check=True)
            (folder / "data/restored").touch()
        self.start()


def test_the_site_repeats_its_peoples_lost_removals_and_lets_them_accept_the_loss(cluster, tmp_path):
    def code(*words, **environment):
        return subprocess.run(["keel", *words], env=cluster.environment | environment, capture_output=True).returncode

    site = Lab(cluster, tmp_path, "lab")
    site.start_site("site", demo_provider(cluster))
    ada, bob = member(site, "ada"), member(site, "bob")
    ada.ask("/projects", {"name": "thesis", "home": "hamburg"})
    laptop, bobs = log_in(site, ada, tmp_path / "laptop"), log_in(site, bob, tmp_path / "bob")
    assert ada.ask("/projects/thesis/people", {"who": "bob@lab", "right": "write"}).status == 303
    assert ada.ask("/projects/thesis/content?path=old", b"old", "PUT").status == 200
    assert [code("cat", "keel://thesis/old", **it) for it in [laptop, bobs]] == [0, 0]

    with contextlib.closing(Servers(cluster, tmp_path / "backups")) as servers:
        servers.back_up()
        servers.start()
        eventually("the servers", lambda: code("status", "--full", "100") == 0)
        assert ada.ask("/devices/end", {"key": "laptop"}).status == 303
        assert ada.ask("/projects/thesis/people", {"who": "bob@lab", "right": "none", "had": "write"}).status == 303
        servers.restore()
        eventually("a recovery", lambda: code("admin", "recover", "--yes") == 0)
        cluster.keel("accept-loss")
        cluster.keel("admin", "confirm", "--yes")

        # Ada has not come back yet.
        for lost in [laptop, bobs]:
            code("accept-loss", **lost)
            eventually("the right to end again", lambda lost=lost: code("cat", "keel://thesis/old", **lost) == 6)

        ada = Client(site)
        assert ada.sign_in("ada").to == f"{site.url}/projects"
        failure = ada.ask("/projects/thesis/content?path=old")
        assert failure.status == 502 and "may be lost" in failure.text
        assert "thesis may be gone" in ada.ask(re.search(r'action="([^"]*)"', failure.text)[1], {}).text
        assert ada.ask("/projects/thesis/content?path=old").body == b"old"
        assert "bob@lab" not in ada.ask("/projects/thesis/people").text and "laptop" not in ada.ask("/devices").text


def test_whoever_joined_since_the_backup_is_told_of_her_loss_and_gets_no_lost_membership(cluster, tmp_path):
    def code(*words, **environment):
        return subprocess.run(["keel", *words], env=cluster.environment | environment, capture_output=True).returncode

    site = Lab(cluster, tmp_path, "lab")
    site.start_site("site", demo_provider(cluster))
    li = {"KEEL_HOME": str(cluster.enrol("li", tmp_path))}
    cluster.keel("admin", "group", "lab", "--manager", "li", "--yes")
    cluster.keel("project", "create", "reef", **li)
    cluster.keel("share", "reef", "@lab", **li)
    cluster.keel("cp", "-", "keel://reef/paper", stdin=b"old", **li)
    paper = "/projects/reef/content?path=paper"

    with contextlib.closing(Servers(cluster, tmp_path / "backups")) as servers:
        servers.back_up()
        servers.start()
        eventually("the servers", lambda: code("status", "--full", "100") == 0)
        assert [member(site, name).ask(paper).body for name in ["max", "eve"]] == [b"old", b"old"]
        assert invite_site(site, "li", li, tmp_path).status == 303
        assert member(site, "li").ask(f"{paper}&latest=1", b"new", "PUT").status == 200
        cluster.keel("group", "remove", "lab", "max@lab", **li)
        cluster.keel("group", "end-devices", "lab", "eve@lab", "--yes", **li)
        # The site's key for Li must not come back by itself, as it would within its invitation's hour.
        cluster.keel("device", "rm", member(site, "li").key(), "--yes", **li)
        site.process.kill()
        servers.restore()
        eventually("a recovery", lambda: code("admin", "recover", "--yes") == 0)
        cluster.keel("accept-loss")
        cluster.keel("accept-loss", **li)
        site.restart()
        cluster.keel("admin", "confirm", "--yes")

        def after_the_loss(name):
            client = member(site, name)
            client.ask("/accept-loss", {})
            return client.ask(paper)

        assert [after_the_loss(name).status for name in ["max", "eve"]] == [403, 403]
        cluster.keel("accept-loss", **li)
        assert "has been ended" in Client(site).sign_in("eve").text
        cluster.keel("group", "add", "lab", "max@lab", **li)
        site.restart()
        assert after_the_loss("max").body == b"old"

        assert invite_site(site, "li", li, tmp_path).status == 303
        failure = member(site, "li").ask(paper)
        assert failure.status == 502 and "may be lost" in failure.text


def succeeds(cluster, *words):
    return subprocess.run(["keel", *words], env=cluster.environment, capture_output=True).returncode == 0


def recover(cluster, servers):
    servers.restore()
    eventually("a recovery", lambda: succeeds(cluster, "admin", "recover", "--yes"))
    cluster.keel("accept-loss")
    cluster.keel("admin", "confirm", "--yes")


def test_a_newcomer_whose_first_try_was_cut_off_joins_the_group_after_a_recovery(cluster, tmp_path):
    with contextlib.closing(Servers(cluster, tmp_path / "backups")) as servers:
        servers.back_up()
        recover(cluster, servers)
        site = Lab(cluster, tmp_path, "lab")
        site.start_site("site", demo_provider(cluster))
        nina = Client(site)
        joining = urlsplit(nina.ask(nina.visit_provider("nina")).to)
        headers = {"Cookie": "; ".join(f"{it.name}={it.value}" for it in nina.cookies), "Sec-Fetch-Site": "same-origin"}
        with contextlib.closing(http.client.HTTPSConnection(site.listen, context=nina.tls)) as tab:
            tab.request("POST", f"/join?{joining.query}", b"", headers | {"Content-Type": FORM})
            # The site has written her key, and is about to send it to the catalog.
            deadline = time.monotonic() + PATIENCE_S
            while not any(site.profile.glob("by-key/*")):
                assert time.monotonic() < deadline
                time.sleep(0.001)
            site.restart()
        member(site, "nina")
        assert "nina@lab" in members_of(site)


def test_the_site_withdraws_a_code_again_after_a_restore(cluster, tmp_path):
    site = Lab(cluster, tmp_path, "lab")
    site.start_site("site", demo_provider(cluster))
    lost, welcome = member(site, "ada"), None
    lost.ask("/projects", {"name": "thesis", "home": "hamburg"})
    laptop = log_in(site, lost, tmp_path / "laptop")

    class Keeper(http.server.BaseHTTPRequestHandler):
        """It stands for a machine that has fetched its invitation, and uses it only later."""

        def do_GET(self):
            self.send_response(200 if welcome else 204)
            self.end_headers()
            self.wfile.write(welcome or b"")

        def log_message(self, *_):
            pass

    with contextlib.ExitStack() as cleanup:
        servers = cleanup.enter_context(contextlib.closing(Servers(cluster, tmp_path / "backups")))
        servers.back_up()
        servers.start()
        eventually("the servers", lambda: succeeds(cluster, "status", "--full", "100"))
        keeper = cleanup.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Keeper))
        threading.Thread(target=keeper.serve_forever, daemon=True).start()
        cleanup.callback(keeper.shutdown)
        command = ["keel", "login", f"http://127.0.0.1:{keeper.server_port}", "--device", "his"]
        environment = cluster.environment | {"KEEL_HOME": str(tmp_path / "his")}
        pipes = dict(stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        login = cleanup.enter_context(subprocess.Popen(command, env=environment, **pipes))
        cleanup.callback(login.kill)
        code = next(line for line in login.stderr if re.fullmatch(r"\s+\w{64}\s", line)).strip()
        assert lost.ask("/devices", {"code": code}).status == 303
        fetched = lost.ask(f"/welcome/{code}").body
        assert lost.ask("/sign-out", {}).to == "/"

        assert member(site, "ada").ask("/devices/end", {"key": "laptop"}).status == 303
        recover(cluster, servers)
        # The site withdraws the codes before it repeats her removals.
        subprocess.run(["keel", "accept-loss"], env=cluster.environment | laptop, capture_output=True)
        eventually("her laptop to end again", lambda: is_denied(cluster, laptop, "thesis"))
        welcome = fetched
        assert login.wait(PATIENCE_S) != 0, "his machine has joined"
