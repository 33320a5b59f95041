"""The cluster's page, while servers lie and die. The page is never reloaded by hand."""

import os
import signal
from pathlib import Path

from harness import Cluster, eventually

FOUR_SITES = ["--topology", Path(__file__).parents[3] / "lab/four-sites.toml", "--set", "faults_tolerated=1"]


def test_liars_are_shown_with_what_they_did(browser):
    faults = """fault = [
        { at_s = 0, do = "equivocate", target = { role = "primary", site = "bergen" } },
        { at_s = 0, do = "lie", target = { role = "secondary", site = "hamburg" } },
    ]"""
    with Cluster("keel-lab", "up", *FOUR_SITES, "--site", "hamburg", "--set", faults) as lab:
        browser.get(lab.web())
        browser.press("Cluster")
        browser.shows("bergen-p0 was caught lying", "#liars")
        evidence = browser.download(lambda: browser.press("Evidence"))
        assert b"bergen-p0 signed both" in lab.keel("admin", "evidence", "check", evidence)
        browser.shows("0 of 1", "#rings")
        browser.shows("that failed verification", "#liars")
        accused = [line.split()[0] for line in browser.text("#liars").splitlines() if "was caught" in line]
        assert all(name == "bergen-p0" or name.startswith("hamburg-s") for name in accused), accused


def test_a_leader_is_seen_to_die_and_be_replaced(cluster, browser):
    browser.get(cluster.web())
    browser.press("Cluster")
    browser.shows("led by hamburg-primary", "#map")
    for line in ["#plots figure:nth-child(1) path.series:last-child", "#plots figure:nth-child(2) path.series:last-child"]:
        eventually("a line in the plot", lambda: "L" in browser.find(line).get_dom_attribute("d"))

    pid = Path(cluster.environment["KEEL_HOME"]).parent / "servers/hamburg-primary/server.pid"
    os.kill(int(pid.read_text()), signal.SIGKILL)
    browser.shows("hamburg-primary stopped answering", "#news")
    browser.shows("took the lead", "#news")
    browser.shows("needs attention", "#verdict")
    browser.shows("1 of 2", "#rings")
    eventually("another leader", lambda: "led by hamburg" not in browser.text("#map"))

    cluster.sites[0].kill()
    browser.shows("This page is out of date")
