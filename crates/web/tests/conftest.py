"""Each file of tests has a cluster and a browser of its own, and each test has a project of its own."""

import secrets

import pytest

from harness import Browser, Cluster, eventually


@pytest.fixture(scope="module")
def cluster():
    with Cluster("keel", "demo") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with Browser(tmp_path_factory.mktemp("downloads")) as browser:
        yield browser


@pytest.fixture
def project(cluster, browser):
    """Gives the name of a new project, and leaves the browser signed in and showing it."""
    name = "p" + secrets.token_hex(4)
    cluster.keel("project", "create", name)
    browser.get(cluster.environment["KEEL_WEB_URL"])
    browser.find(f"a[href*={name}]").click()
    browser.shows("This folder is empty")
    # The driver can read a page that is not shown yet, and whose script has not run.
    eventually("the page's script", lambda: browser.execute_script("return document.readyState") == "complete")
    return name
