"""A page shows one moment, and acts only on the versions that it showed."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_mishaps import visit


def test_a_long_folder_shows_all_of_a_publication_or_none(cluster, browser, project, tmp_path):
    for number in range(4000):
        (tmp_path / f"m{number}").touch()
    stop, size = threading.Event(), 0

    def publish():
        nonlocal size
        size = size % 900 + 1
        for name in ["a-data", "z-data"]:
            (tmp_path / name).write_bytes(bytes(size))
        cluster.keel("publish", "--yes", tmp_path, f"keel://{project}/set")

    def keep_publishing():
        while not stop.is_set():
            publish()

    publish()
    with ThreadPoolExecutor() as pool:
        publisher = pool.submit(keep_publishing)
        try:
            for _ in range(40):
                visit(browser, project, "?path=set/&name=-data")
                first, last = (browser.text(f"tbody tr:nth-child({row}) .number") for row in [1, 2])
                assert first and first == last
        finally:
            stop.set()
    publisher.result()


@pytest.mark.parametrize("splits", [[], ["data/g", "data/t"]], ids=["one ring", "a ring that the page does not list"])
def test_an_earlier_upload_does_not_make_an_unseen_save_count_as_seen(cluster, browser, project, tmp_path, splits):
    (tmp_path / "data").mkdir()
    for name in ["data/a", "data/old", "data/r", "data/z"]:
        cluster.save(f"{project}/{name}", b"first")
        (tmp_path / name).write_bytes(b"mine")
    for path in splits:
        cluster.keel("admin", "split", "--at", f"{project}/{path}", "--yes")
    browser.refresh()
    browser.execute_script("window.confirm = () => true")
    cluster.save(f"{project}/data/r", b"a colleague's")
    (tmp_path / "other").touch()
    browser.find("#pick-files").send_keys(str(tmp_path / "other"))
    browser.shows("other", "#listing")
    # The second time, the page's own saves are the latest.
    for summary in ["Saved 4 of 5. The 1 not saved", "Saved 7 of 9. The 2 not saved"]:
        browser.find("#pick-folder").send_keys(str(tmp_path / "data"))
        browser.shows(summary)
        assert "saved after this page was shown" in browser.text("#uploads li")
        assert [cluster.keel("cat", f"keel://{project}/data/{name}") for name in ["old", "r"]] == [b"mine", b"a colleague's"]


@pytest.mark.parametrize("change", ["delete", "upload"])
def test_a_page_changes_nothing_in_a_later_project_of_its_name(cluster, browser, project, tmp_path, change):
    cluster.save(f"{project}/x", b"old")
    visit(browser, project, "/file?path=x" if change == "delete" else "")
    browser.execute_script("window.confirm = () => true")
    cluster.keel("rm", f"keel://{project}/x")
    cluster.keel("project", "rm", "--erase-history", "--yes", project)
    cluster.keel("project", "create", project)
    cluster.save(f"{project}/x", b"new")
    if change == "delete":
        browser.press("Delete")
    else:
        (tmp_path / "x").touch()
        browser.find("#pick-files").send_keys(str(tmp_path / "x"))
    browser.shows("has passed to another project")
    assert cluster.keel("cat", f"keel://{project}/x") == b"new"
