"""Zips, moves and restores, of unusual folders."""

import json
import zipfile

from harness import eventually
from selenium.webdriver import Keys
from test_mishaps import listed, visit


def test_a_zip_has_nothing_that_leads_outside_its_folder_and_says_what_it_left_out(cluster, browser, project, tmp_path):
    (tmp_path / "empty").mkdir()
    (tmp_path / "run.sh").write_text("true")
    (tmp_path / "run.sh").chmod(0o750)
    (tmp_path / "link").symlink_to("run.sh")
    (tmp_path / "outside").symlink_to("/etc/passwd")
    cluster.keel("sync", tmp_path, f"keel://{project}/set")
    for odd in ["../../evil", "..\\..\\evil"]:
        cluster.keel("cp", "--yes", "-", f"keel://{project}/set/{odd}", stdin=b"x")
    cluster.save(f"{project}/setting", b"a neighbour")
    visit(browser, project, "?path=set/")
    with zipfile.ZipFile(browser.download(lambda: browser.press("Download as zip"))) as archive:
        assert [it for it in archive.namelist() if it != "set/"] == [
            "set/empty/",
            "set/link",
            "set/run.sh",
            "set - left out.txt",
        ]
        assert archive.read("set/link") == b"true" and archive.getinfo("set/run.sh").external_attr >> 16 == 0o100750
        assert len(archive.read("set - left out.txt").splitlines()) == 3


def test_a_move_replaces_nothing_and_a_folder_does_not_go_into_itself(cluster, browser, project):
    for path in ["a/one", "a/two", "b/two"]:
        cluster.save(f"{project}/{path}", path.encode())
    for path, name, folder in [
        ("a/one", "two", "/a"),
        ("a/", "b", "/"),
        ("a/", "a", "/a"),
        ("a/one", "b", "/"),
        ("a/one", "one", "/a/../b"),
    ]:
        visit(browser, project, f"/move?path={path}")
        for field, text in [("#name", name), ("#folder", folder + Keys.ENTER)]:
            browser.find(field).clear()
            browser.find(field).send_keys(text)
        browser.find("#failure")
        assert listed(cluster, project) == ["a/one", "a/two", "b/two"], (path, name, folder)
    assert cluster.keel("cat", f"keel://{project}/b/two") == b"b/two"


def test_a_folder_is_restored_only_as_it_was_described(cluster, browser, project):
    for path in ["d/a", "d/b"]:
        cluster.save(f"{project}/{path}", b"x")
    cluster.keel("rm", f"keel://{project}/d/a")
    visit(browser, project, "/restore-folder?path=d")
    browser.shows("Restore 1 file")
    cluster.keel("rm", f"keel://{project}/d/b")
    browser.press("Restore them")
    browser.shows("nothing was restored")
    assert listed(cluster, project) == []


def test_a_conflict_says_who_and_the_last_owner_is_told_why_she_stays(cluster, browser, project, tmp_path):
    eve = str(cluster.enrol("eve", tmp_path))
    cluster.keel("share", project, "eve", "--right", "write")
    cluster.save(f"{project}/a.csv", "site\nTromsø\n".encode("latin-1"))
    cluster.save(f"{project}/b.png", b"no image")
    visit(browser, project, "/file?path=b.png")
    browser.shows("cannot show this image")
    visit(browser, project, "/file?path=a.csv")
    browser.shows("Tromsø")
    cluster.keel("cp", "-", f"keel://{project}/a.csv", stdin=b"hers", KEEL_HOME=eve)
    browser.press("Delete")
    browser.answer(True)
    browser.shows("version 2, saved by eve")
    visit(browser, project, "/people")
    browser.find("button[aria-label^='Remove you']").click()
    browser.answer(True)
    browser.shows("must keep an owner; make someone else one first")


def test_a_private_project_is_accepted_and_its_members_removed_in_the_browser(cluster, browser, tmp_path):
    profiles, keys = {}, {}
    for name in ["fay", "gus"]:
        (tmp_path / name).mkdir()
        profiles[name] = str(cluster.enrol(name, tmp_path / name))
        keys[name] = json.loads(cluster.keel("whoami", "--json", KEEL_HOME=profiles[name]))["key"]
    cluster.keel("project", "create", "ward", "--private", "--no-recovery-key")
    cluster.keel("share", "ward", keys["fay"], "--right", "owner")
    browser.get(cluster.environment["KEEL_WEB_URL"])
    visit(browser, "ward", "/people")
    line, owners_page = browser.text("#accept"), browser.current_url

    browser.get(cluster.web(KEEL_HOME=profiles["fay"]))
    visit(browser, "ward", "")
    browser.shows("Private", "h1")
    assert "Upload files" not in browser.text()
    browser.find("#fingerprint").send_keys(line[:-4], Keys.ENTER)
    browser.shows("That was not accepted")
    browser.find("#fingerprint").send_keys(line, Keys.ENTER)
    browser.shows("Upload files")
    cluster.keel("share", "ward", keys["gus"], KEEL_HOME=profiles["fay"])

    browser.get(owners_page)
    browser.find("button[aria-label^='Remove fay']").click()
    browser.answer(True)
    browser.shows("gus", ".chips")
    browser.press("Remove them too")
    browser.shows("Owner", "table")
    assert len(cluster.keel("project", "members", "ward", "--json").splitlines()) == 1


def test_a_right_never_passes_with_a_name_unasked(cluster, browser, project):
    """WB9, PR1."""

    def rename(path, name):
        visit(browser, project, f"/move?path={path}")
        browser.find("#name").clear()
        browser.find("#name").send_keys(name, Keys.ENTER)

    def links():
        return len(cluster.keel("link", "ls", project).splitlines())

    for path in ["paper/a", "notes/b", "other/c", "f"]:
        cluster.save(f"{project}/{path}", b"x")
    for path in ["paper/", "other/", "f"]:
        cluster.keel("link", "create", f"keel://{project}/{path}")
    rename("notes/", "paper")
    for words in ["merges the two folders", "shows the files to others", "may read /paper/"]:
        browser.shows(words)
    assert listed(cluster, project) == ["f", "notes/b", "other/c", "paper/a"]

    rename("paper/", "old")
    browser.shows("This ends these rights")
    cluster.keel("link", "create", f"keel://{project}/paper/a")
    browser.press("Move it")
    browser.shows("may read /paper/a")
    assert links() == 4
    browser.press("Move it")
    eventually("the move", lambda: "old/a" in listed(cluster, project))
    assert links() == 2

    visit(browser, project, "/delete-folder?path=other/")
    browser.shows("may read /other/")
    browser.press("Delete the folder")
    eventually("the delete", lambda: "other/c" not in listed(cluster, project))
    visit(browser, project, "/file?path=f")
    browser.press("Delete")
    browser.answer(True)
    browser.shows("may read /f")
    browser.press("Delete the file")
    eventually("the delete", lambda: "f" not in listed(cluster, project))
    assert links() == 0


def test_a_rename_to_a_name_that_is_taken_says_so(cluster, browser, project):
    """WB13."""
    for path in ["a", "mid.bin"]:
        cluster.save(f"{project}/{path}", b"x")
    visit(browser, project, "/move?path=a")
    browser.find("#name").clear()
    browser.find("#name").send_keys("mid.bin", Keys.ENTER)
    browser.shows("mid.bin exists, so nothing was moved", "#failure")
