"""What the pages say of unusual files, and of an outage."""

import os
import signal
from pathlib import Path

from selenium.webdriver import Keys


def search(browser, words):
    browser.find("input[type=search]").clear()
    browser.find("input[type=search]").send_keys(words, Keys.ENTER)


def test_a_search_finds_any_spelling_in_any_folder(cluster, browser, project, tmp_path):
    folder = tmp_path / "two\nlines"
    (folder / "below").mkdir(parents=True)
    (folder / "below/re\u0301sume\u0301").write_text("x")
    cluster.keel("sync", tmp_path, f"keel://{project}")
    browser.refresh()
    browser.find("a.folder").click()
    browser.shows("1 item")
    for words in ["r\u00e9sum\u00e9", "RESUME below"]:
        search(browser, words)
        browser.shows("1 item found")
        browser.shows("below/re", "tbody")


def test_a_preview_shows_a_link_as_one_and_drops_no_byte(cluster, browser, project, tmp_path):
    (tmp_path / "byte.txt").write_bytes(b"\xe9")
    (tmp_path / "link").symlink_to("byte.txt")
    (tmp_path / "dangling").symlink_to("none")
    cluster.keel("sync", tmp_path, f"keel://{project}")
    browser.refresh()
    browser.shows("Link", ".list .tag")
    browser.press("link")
    browser.shows("This is a link to byte.txt")
    saved = browser.download(browser.find("#download").click)
    assert saved.read_bytes() == b"\xe9"
    browser.back()
    browser.press("dangling")
    browser.shows("which is no file of this project")
    assert "Download" not in browser.text(".tools")
    browser.back()
    browser.press("byte.txt")
    browser.shows("There is no preview")


def test_a_restored_file_brings_back_its_folder_and_takes_no_folders_name(cluster, browser, project, tmp_path):
    own = tmp_path / "work/own"
    own.mkdir(mode=0o700, parents=True)
    (own / "a").write_text("x")
    cluster.keel("sync", own.parent, f"keel://{project}")
    cluster.keel("rm", "-r", "--yes", f"keel://{project}/own")
    browser.press("Deleted")
    browser.shows("1 deleted file")
    deleted = browser.current_url
    browser.press("Restore")
    browser.shows("is back")
    cluster.keel("sync", f"keel://{project}", tmp_path / "back")
    assert (tmp_path / "back/own").stat().st_mode & 0o777 == 0o700

    cluster.keel("rm", f"keel://{project}/own/a")
    cluster.save(f"{project}/own/a/b", b"x")
    browser.get(deleted)
    browser.press("Restore")
    browser.shows("a file and a folder cannot share a name")


def test_people_shows_a_takeover(cluster, browser, project, tmp_path):
    cluster.enrol("heir", tmp_path)
    cluster.keel("admin", "set-owner", project, "heir", "--yes")
    browser.press("People")
    browser.shows("The administrators made heir")


def test_a_snapshot_is_shown_without_a_quorum(cluster, browser, project):
    cluster.save(f"{project}/answer", b"forty-two")
    cluster.keel("snapshot", "create", f"keel://{project}", "paper")
    browser.get(browser.current_url.replace(project, f"{project}@paper"))
    browser.shows("answer")
    servers = Path(cluster.environment["KEEL_HOME"]).parent / "servers"
    pids = [int((servers / f"{site}-primary/server.pid").read_text()) for site in ["hamburg", "bergen", "lisbon"]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        browser.refresh()
        browser.press("answer")
        browser.shows("forty-two")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
