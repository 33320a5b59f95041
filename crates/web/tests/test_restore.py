"""A restore from backups, for people who have only their lab's site."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from harness import eventually
from test_sign_in import log_in, member

from lab import Client, Lab, demo_provider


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
