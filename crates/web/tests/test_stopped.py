"""The cluster's page, when a ring stops and its servers hang instead of refusing."""

import os
import signal
from pathlib import Path

import pytest
from harness import Cluster, eventually


@pytest.fixture(scope="module")
def cluster():
    """In memory, since all is not well with a cluster whose disk happens to be nearly full."""
    with Cluster("env", "TMPDIR=/dev/shm", "keel", "demo") as cluster:
        yield cluster


def test_the_verdict_never_contradicts_a_failed_test_save(cluster, browser):
    browser.get(cluster.web())
    browser.press("Cluster")
    browser.shows("All is well", "#verdict")
    servers = Path(cluster.environment["KEEL_HOME"]).parent / "servers"
    pids = [int((servers / f"{site}-primary/server.pid").read_text()) for site in ["hamburg", "bergen", "lisbon"]]

    def has_stopped():
        script = "return ['#verdict', '#plots'].map((it) => document.querySelector(it).innerText)"
        verdict, plots = browser.execute_script(script)
        if "Test save failed" in plots:
            assert "All is well" not in verdict and "Every ring is saving" not in verdict
        return "Test save failed" in plots and "Some rings are not saving" in verdict

    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        eventually("the page to say so", has_stopped)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    browser.shows("All is well", "#verdict")

    cluster.sites[0].kill()
    browser.shows("This page is out of date")
    assert "All is well" not in browser.text()
