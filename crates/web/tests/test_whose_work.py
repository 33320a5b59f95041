"""Before the site replaces or deletes someone's work, or lowers a right, it says whose that is."""

import json

import pytest
from harness import eventually
from selenium.webdriver import Keys
from test_mishaps import listed, question, visit


@pytest.fixture(scope="module")
def ada(cluster, tmp_path_factory):
    return str(cluster.enrol("ada", tmp_path_factory.mktemp("ada")))


@pytest.fixture
def as_ada(cluster, project, ada):
    """Saves a file as a colleague."""
    cluster.keel("share", project, "ada", "--right", "write")
    return lambda path, content: cluster.keel("cp", "-", f"keel://{project}/{path}", stdin=content, KEEL_HOME=ada)


def rights(cluster, project):
    members = map(json.loads, cluster.keel("project", "members", project, "--json").splitlines())
    return {member["user"]: member["right"] for member in members}


def key(cluster, **environment):
    return json.loads(cluster.keel("whoami", "--json", **environment))["key"]


def test_an_upload_says_who_saved_what_it_replaces_and_when(cluster, browser, project, as_ada, tmp_path):
    """WB5."""
    for name in ["other", "results.csv"]:
        (tmp_path / name).write_bytes(b"mine")
    as_ada("results.csv", b"hers")
    browser.find("#pick-files").send_keys(str(tmp_path / "other"))
    browser.shows("results.csv", "#listing")
    saved = browser.execute_script("return [...document.querySelectorAll('#listing time')].at(-1).textContent")
    for skipped in [1, 2]:
        browser.find("#pick-files").send_keys(str(tmp_path / "results.csv"))
        asked = question(browser)
        browser.answer(False)
        assert all(words in asked for words in ["saved by ada", saved, "after you opened this page"]), asked
        browser.shows(f"The {skipped} not saved")
    assert cluster.keel("cat", f"keel://{project}/results.csv") == b"hers"


def test_a_yes_for_one_persons_files_covers_no_others(cluster, browser, project, as_ada, tmp_path):
    """WB5."""
    (tmp_path / "up").mkdir()
    for name in ["a", "b", "hers"]:
        (tmp_path / "up" / name).write_bytes(b"new")
    cluster.save(f"{project}/up/a", b"old")
    cluster.save(f"{project}/up/b", b"old")
    as_ada("up/hers", b"hers")
    browser.refresh()
    browser.execute_script("window.asked = []; window.confirm = (it) => asked.push(it) && !it.includes('ada')")
    browser.find("#pick-folder").send_keys(str(tmp_path / "up"))
    browser.shows("Saved 2 of 3. The 1 not saved")
    assert len(browser.execute_script("return asked")) == 2
    assert [cluster.keel("cat", f"keel://{project}/up/{name}") for name in ["a", "b", "hers"]] == [
        b"new",
        b"new",
        b"hers",
    ]


@pytest.mark.parametrize(
    ("path", "splits"),
    [("data/a", []), ("data/new", []), ("data/sub/z", []), ("data/sub/z", ["data/sub/m"])],
    ids=["saved over", "added", "in a subfolder", "in a ring that the page does not list"],
)
def test_a_folder_that_has_changed_since_it_was_shown_is_not_deleted(cluster, browser, project, as_ada, path, splits):
    """WB6."""
    for name in ["data/a", "data/sub/b", "data/sub/z"]:
        cluster.save(f"{project}/{name}", b"first")
    for at in splits:
        cluster.keel("admin", "split", "--at", f"{project}/{at}", "--yes")
    visit(browser, project, "?path=data/")
    as_ada(path, b"hers")
    browser.press("Delete this folder")
    eventually("the next page", lambda: "delete-folder" in browser.current_url and browser.text("h2"))
    assert "nothing was deleted" in browser.text("h2")
    assert f"{path} was saved by ada" in browser.text("#failure")
    assert "Delete the folder" not in browser.text()
    assert cluster.keel("cat", f"keel://{project}/{path}") == b"hers"

    browser.press("Look at the folder")
    browser.press("Delete this folder")
    browser.press("Delete the folder")
    browser.shows("This folder is empty")
    assert listed(cluster, project) == []


@pytest.mark.parametrize(("page", "kind"), [("?path=K/", "folder"), ("/file?path=K/paper.tex", "file")])
def test_what_has_changed_since_it_was_shown_is_not_moved(cluster, browser, project, as_ada, page, kind):
    """WB10."""

    def rename():
        browser.press("Rename or move")
        browser.find("form.question #name").clear()
        browser.find("form.question #name").send_keys("new", Keys.ENTER)

    cluster.save(f"{project}/K/paper.tex", b"first")
    visit(browser, project, page)
    as_ada("K/paper.tex", b"hers")
    rename()
    browser.shows("K/paper.tex was saved by ada", "#failure")
    assert listed(cluster, project) == ["K/paper.tex"]

    browser.press(f"Look at the {kind}")
    rename()
    eventually("the move", lambda: listed(cluster, project) == ["new/paper.tex" if kind == "folder" else "K/new"])


@pytest.mark.parametrize("who", ["ada", "me"])
def test_a_right_is_lowered_only_after_a_question(cluster, browser, project, ada, who):
    """WB7."""
    cluster.keel("share", project, "ada", "--right", "write" if who == "ada" else "owner")
    lowered, before = key(cluster, KEEL_HOME=ada) if who == "ada" else key(cluster), rights(cluster, project)
    browser.press("People")
    for button in ["Keep it", "Lower the access"]:
        browser.find("#who").send_keys("ada" if who == "ada" else lowered, Keys.ENTER)
        eventually("an answer", lambda: "changed=" in browser.current_url or "Lower" in browser.text("h2"))
        assert rights(cluster, project) == before
        assert ("from Writer to Reader" if who == "ada" else "You cannot undo this yourself") in browser.text()
        browser.press(button)
        browser.shows("Access", "thead")
    assert rights(cluster, project) == before | {lowered: "read"}


def test_a_yes_to_lower_one_right_lowers_no_other(cluster, browser, project, ada):
    """WB7."""
    cluster.keel("share", project, "ada", "--right", "write")
    browser.press("People")
    browser.find("#who").send_keys("ada", Keys.ENTER)
    browser.shows("from Writer to Reader")
    cluster.keel("share", project, "ada", "--right", "owner")
    browser.press("Lower the access")
    browser.shows("from Owner to Reader")
    assert rights(cluster, project)[key(cluster, KEEL_HOME=ada)] == "own"
