"""A page shows one moment, and acts only on the versions that it showed."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_mishaps import names, visit


def test_a_long_folder_is_shown_at_one_moment(cluster, browser, project, tmp_path):
    for name in [*(f"m{number}" for number in range(4000)), *(f"a-data{number}" for number in range(4))]:
        (tmp_path / name).touch()
    folder, stop = f"keel://{project}/set", threading.Event()
    cluster.keel("sync", tmp_path, folder)

    def keep_moving(number):
        ends = [f"{folder}/a-data{number}", f"{folder}/z-data{number}"]
        while not stop.is_set():
            cluster.keel("mv", *ends)
            ends.reverse()

    with ThreadPoolExecutor(4) as pool:
        movers = pool.map(keep_moving, range(4))
        try:
            for _ in range(40):
                visit(browser, project, "?path=set/&name=-data")
                assert len(names(browser)) == 4
        finally:
            stop.set()
    list(movers)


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
        kept = [cluster.keel("cat", f"keel://{project}/data/{name}") for name in ["old", "r"]]
        assert kept == [b"mine", b"a colleague's"]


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
