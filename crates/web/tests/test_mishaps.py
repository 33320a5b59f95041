"""What the site says when a person slips, a colleague gets in the way, or a folder is large."""

import json

from harness import eventually
from selenium.webdriver import Keys


def visit(browser, project, rest):
    """Opens an address within the project, as if it had been typed."""
    browser.get(browser.current_url.split("/projects")[0] + f"/projects/{project}{rest}")


def question(browser):
    return eventually("a question", lambda: browser.switch_to.alert).text


def listed(cluster, project):
    return cluster.keel("ls", "-r", f"keel://{project}").decode().split()


def names(browser):
    return browser.execute_script("return [...document.querySelectorAll('tbody bdi')].map((it) => it.innerText)")


def drop(browser, folder):
    dragged = {"items": [], "files": [str(folder)], "dragOperationsMask": 1}
    for step in ["dragEnter", "dragOver", "drop"]:
        browser.execute_cdp_cmd("Input.dispatchDragEvent", {"type": step, "x": 600, "y": 300, "data": dragged})


def test_access_that_a_group_still_gives_is_shown(cluster, browser, project, tmp_path):
    profile = str(cluster.enrol("cy", tmp_path))
    key = json.loads(cluster.keel("whoami", "--json", KEEL_HOME=profile))["key"]
    me = json.loads(cluster.keel("whoami", "--json"))["key"]
    cluster.keel("admin", "group", "reef", "--manager", me, "--yes")
    cluster.keel("group", "add", "reef", key)
    cluster.keel("share", project, "@reef", "--right", "write")
    cluster.keel("share", project, "cy")
    browser.press("People")
    browser.shows("And a Writer, as a member of a group", "table")
    browser.find("button[aria-label^='Remove cy']").click()
    browser.answer(True)
    browser.shows("they are still a Writer as a member of a group", "[role=alert]")
    browser.shows("cy", "[role=alert]")
    cluster.keel("unshare", project, "@reef")
    browser.refresh()
    assert "still" not in browser.text()


def test_a_mistyped_name_leaves_the_form_as_it_was(browser, project):
    browser.press("People")
    browser.find("#right").send_keys("Writer")
    for typed in ["nobdy", "@nogroup"]:
        browser.find("#who").clear()
        browser.find("#who").send_keys(typed, Keys.ENTER)
        browser.shows(typed.lstrip("@"), "#failure")
        assert [browser.find(field).get_property("value") for field in ["#who", "#right"]] == [typed, "write"]
    browser.press("Projects")
    browser.find("input[type=search]").send_keys("nothing", Keys.ENTER)
    browser.shows("No project has “nothing” in its name")


def test_a_second_click_gets_the_first_ones_success(cluster, browser, project):
    for content in [b"one", b"two"]:
        cluster.save(f"{project}/a.txt", content)
    for button, outcome in [(".history form button", "Version 1 is back"), ("#delete", "This file was deleted")]:
        visit(browser, project, "/file?path=a.txt")
        first_click = "return fetch(arguments[0].form.action, { method: 'POST' }).then((it) => it.status)"
        assert browser.execute_script(first_click, browser.find(button)) == 200
        browser.find(button).click()
        if button == "#delete":
            browser.answer(True)
        browser.shows(outcome)
    assert len(cluster.keel("log", f"keel://{project}/a.txt", "--json").splitlines()) == 4
    browser.shows("which is the file's deletion", ".proof")


def test_a_question_says_what_the_project_keeps(cluster, browser, project, tmp_path):
    cluster.save(f"{project}/a.txt", b"only copy")
    (tmp_path / "a.txt").touch()
    for limit, words in [("3", "at most 3 old versions of each file, deleted or not, for 30 days"), ("0", "for good")]:
        cluster.keel("project", "set", project, "--keep-versions", limit)
        visit(browser, project, "/file?path=a.txt")
        browser.press("Delete")
        assert words in question(browser)
        browser.answer(False)
        browser.press("Files")
        browser.find("#pick-files").send_keys(str(tmp_path / "a.txt"))
        assert words in question(browser)
        browser.answer(False)
        browser.press("Deleted")
        browser.shows(words)


def test_a_file_is_found_among_many(cluster, browser, project, tmp_path):
    for number in range(1100):
        (tmp_path / f"Run-{number:04}.csv").touch()
    cluster.keel("sync", tmp_path, f"keel://{project}/runs")
    visit(browser, project, "?path=runs/")
    browser.shows("1 to 250 of 1100 items")
    browser.press("Next page")
    browser.shows("251 to 500 of 1100 items")
    browser.press("Previous page")
    browser.shows("1 to 250 of")
    browser.find("input[type=search]").send_keys("un-109", Keys.ENTER)
    browser.shows("10 items found")
    assert names(browser) == [f"Run-109{last}.csv" for last in range(10)]

    for name in ["0001", "1099", "0500"]:
        cluster.keel("rm", f"keel://{project}/runs/Run-{name}.csv")
    browser.press("Deleted")
    browser.shows("3 deleted files")
    assert names(browser) == ["Run-0500.csv", "Run-1099.csv", "Run-0001.csv"]
    browser.find("input[type=search]").send_keys("RUN-1", Keys.ENTER)
    browser.shows("1 deleted file found")


def test_files_that_were_not_saved_come_first(cluster, browser, project, tmp_path):
    cluster.save(f"{project}/up/gone", b"a colleague's")
    cluster.save(f"{project}/up/folder/a", b"")
    cluster.save(f"{project}/up/file", b"")
    browser.refresh()
    cluster.keel("rm", f"keel://{project}/up/gone")
    (tmp_path / "up/file").mkdir(parents=True)
    for name in ["gone", "folder", "file/a", *map(str, range(30))]:
        (tmp_path / "up" / name).touch()
    browser.find("#pick-folder").send_keys(str(tmp_path / "up"))
    browser.shows("Saved 30 of 33. The 3 not saved are listed first")
    first = " ".join(browser.text(f"#uploads li:nth-child({row})") for row in [1, 2, 3])
    for why in ["deleted after this page was shown", "up/folder is a folder here", "up/file is a file here"]:
        assert why in first
    browser.shows("leaves out empty folders")


def test_a_folders_address_needs_no_last_slash(cluster, browser, project, tmp_path):
    cluster.save(f"{project}/tree/ two  spaces ", b"")
    visit(browser, project, "?path=tree")
    assert names(browser) == [" two  spaces "]
    (tmp_path / "data.csv").touch()
    browser.find("#pick-files").send_keys(str(tmp_path / "data.csv"))
    browser.shows("Saved 1 of 1")
    assert "tree/data.csv" in listed(cluster, project)
    visit(browser, project, "?path=tre/")
    browser.shows("There is no folder of this name")


def test_a_folder_cannot_take_a_files_name(cluster, browser, project):
    cluster.save(f"{project}/data", b"a file")
    browser.press("New folder")
    browser.find("#folder-name").send_keys("data", Keys.ENTER)
    browser.shows("data is a file here")
    assert listed(cluster, project) == ["data"]


def test_a_folder_is_deleted_only_as_it_was_described(cluster, browser, project, tmp_path):
    (tmp_path / "up/empty").mkdir(parents=True)
    (tmp_path / "up/a").write_text("12345")
    cluster.save(f"{project}/upper", b"stays")
    drop(browser, tmp_path / "up")
    browser.shows("Saved 2 of 2")
    assert listed(cluster, project) == ["up/a", "up/empty/", "upper"]
    browser.press("up")
    browser.press("Delete this folder")
    browser.shows("Delete up, with 1 file of 5")
    cluster.save(f"{project}/up/b", b"a colleague's")
    browser.press("Delete the folder")
    browser.shows("nothing was deleted")
    assert len(listed(cluster, project)) == 4
    visit(browser, project, "/delete-folder?path=up")
    browser.shows("with 2 files")
    browser.press("Delete the folder")
    browser.shows("1 item", ".pager")
    assert listed(cluster, project) == ["upper"]
    visit(browser, project, "/delete-folder?path=")
    browser.shows("this is the whole project")


def test_an_old_version_is_restored_from_its_own_page(cluster, browser, project):
    for number in range(1, 24):
        cluster.save(f"{project}/a.txt", b"draft %d" % number)
    visit(browser, project, "/file?path=a.txt")
    browser.press("Older versions")
    browser.press("Version 2")
    browser.shows("This is version 2")
    browser.shows("Version 2 ", ".history .current")
    browser.press("Restore this version")
    browser.shows("Version 2 is back")
    assert cluster.keel("cat", f"keel://{project}/a.txt") == b"draft 2"


def test_an_upload_to_a_site_that_has_stopped_says_so(cluster, browser, project, tmp_path):
    browser.get(cluster.web())
    browser.press("Projects")
    visit(browser, project, "")
    cluster.sites[-1].kill()
    cluster.sites[-1].wait()
    (tmp_path / "a").touch()
    browser.find("#pick-files").send_keys(str(tmp_path / "a"))
    browser.shows("Not saved, since keel web does not answer")


def test_an_upload_that_a_proxy_answers_with_its_own_page_is_not_left_waiting(browser, project, tmp_path):
    """WB16."""
    (tmp_path / "large").write_bytes(b"x" * 300_000)
    browser.execute_script(
        """const open = XMLHttpRequest.prototype.open;
        XMLHttpRequest.prototype.open = function () { open.call(this, "GET", location.href); };"""
    )
    browser.find("#pick-files").send_keys(str(tmp_path / "large"))
    browser.shows("Something else answered")
