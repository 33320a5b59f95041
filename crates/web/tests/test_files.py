"""What a researcher does with files. Each result is checked with the `keel` command too."""

import base64
import json
import random

from selenium.webdriver import Keys

from harness import eventually

ONE_PIXEL = base64.b64decode("R0lGODlhAQABAIAAAAAAAP///yH5BAEAAAAALAAAAAABAAEAAAIBRAA7")


def test_a_large_file_goes_up_with_progress_and_comes_back(cluster, browser, project, tmp_path):
    content, file = random.Random(1).randbytes(6_000_000), tmp_path / "reef 100% & more.bin"
    file.write_bytes(content)
    browser.set_network_conditions(latency=0, download_throughput=-1, upload_throughput=200_000)
    browser.find("#pick-files").send_keys(str(file))
    eventually("some progress", lambda: 0 < browser.find("#uploads progress").get_property("value") < 1)
    browser.delete_network_conditions()
    browser.shows("Saved as version 1. Signed by", "#uploads")
    assert cluster.keel("cat", f"keel://{project}/{file.name}") == content

    browser.press(file.name)
    browser.shows("no preview")
    browser.shows("Signed by 5 of 7 sites")
    saved = browser.download(browser.find("#download").click)
    assert (saved.name, saved.read_bytes()) == (file.name, content)
    certificate = browser.download(browser.find("#certificate").click)
    assert b"version 1" in cluster.keel("certificate", "check", certificate, "--local", file)


def test_an_upload_replaces_a_file_only_when_told_to(cluster, browser, project, tmp_path):
    cluster.save(f"{project}/notes.txt", b"a colleague's")
    (tmp_path / "notes.txt").write_bytes(b"mine")
    # The page was shown before that save, so the user cannot mean to replace it.
    browser.find("#pick-files").send_keys(str(tmp_path / "notes.txt"))
    browser.shows("saved after this page was shown", "#uploads")
    browser.shows("notes.txt", "#listing")
    for yes, outcome, kept in [(False, "Skipped, since it exists", b"a colleague's"), (True, "Saved as version 2", b"mine")]:
        browser.find("#pick-files").send_keys(str(tmp_path / "notes.txt"))
        browser.answer(yes)
        browser.shows(outcome, "#uploads")
        assert cluster.keel("cat", f"keel://{project}/notes.txt") == kept


def test_a_folder_is_picked_or_dropped_whole(cluster, browser, project, tmp_path):
    for folder in ["picked", "dropped"]:
        (tmp_path / folder / "figures").mkdir(parents=True)
        (tmp_path / folder / "figures/dot.gif").write_bytes(ONE_PIXEL)
        (tmp_path / folder / "counts.csv").write_text("\nsite,corals\nlagoon,12\n")
    browser.find("#pick-folder").send_keys(str(tmp_path / "picked"))
    dragged = dict(items=[], files=[str(tmp_path / "dropped")], dragOperationsMask=1)
    for step in ["dragEnter", "dragOver", "drop"]:
        browser.execute_cdp_cmd("Input.dispatchDragEvent", dict(type=step, x=600, y=300, data=dragged))
    browser.shows("Saved 4 of 4")
    listed = cluster.keel("ls", "-r", f"keel://{project}").decode().split()
    assert listed == ["dropped/counts.csv", "dropped/figures/dot.gif", "picked/counts.csv", "picked/figures/dot.gif"]

    browser.press("picked")
    browser.press("counts.csv")
    assert browser.find(".preview pre").get_property("textContent") == "\nsite,corals\nlagoon,12\n"
    browser.press("picked")
    browser.press("figures")
    browser.press("dot.gif")
    eventually("the image", lambda: browser.find(".preview img").get_property("naturalWidth") == 1)


def test_a_colleague_is_let_in_named_in_the_history_and_shut_out(cluster, browser, project, tmp_path):
    ada, address = str(cluster.enrol("ada", tmp_path)), f"keel://{project}/paper.txt"
    cluster.save(f"{project}/paper.txt", b"first draft")
    browser.press("People")
    browser.find("#right").send_keys("Writer")
    browser.find("#who").send_keys("ada", Keys.ENTER)
    browser.shows("ada", "table")
    cluster.keel("cp", "-", address, stdin=b"second draft", KEEL_HOME=ada)

    browser.press("Files")
    browser.press("paper.txt")
    browser.shows("second draft")
    browser.shows("by ada", ".history li")
    browser.press("Restore version 1")
    browser.shows("Version 1 is back")
    assert cluster.keel("cat", address, KEEL_HOME=ada) == b"first draft"

    browser.press("People")
    browser.find("button[aria-label^='Remove ada']").click()
    browser.answer(True)
    eventually("her right to go", lambda: b"ada" not in cluster.keel("project", "members", project).split())


def test_a_deleted_file_comes_back(cluster, browser, project):
    cluster.save(f"{project}/data.txt", b"precious")
    browser.refresh()
    browser.press("data.txt")
    browser.press("Delete")
    browser.answer(True)
    browser.shows("This file was deleted")
    assert cluster.keel("ls", f"keel://{project}") == b""
    browser.press("Deleted")
    browser.shows("data.txt", "table")
    browser.press("Restore")
    browser.shows("Version 1 is back")
    assert cluster.keel("cat", f"keel://{project}/data.txt") == b"precious"


def test_a_long_folder_is_shown_in_pages(cluster, browser, project, tmp_path):
    names = [f"run-{number:03}" for number in range(260)]
    for name in names:
        (tmp_path / name).touch()
    cluster.keel("sync", tmp_path, f"keel://{project}/runs")
    browser.refresh()
    browser.press("runs")
    browser.shows("Next page")
    shown = lambda: [row.split()[0] for row in browser.text("tbody").split("\n") if row.strip().startswith("run-")]
    first = shown()
    browser.press("Next page")
    browser.shows(names[-1])
    assert first + shown() == names


def test_a_private_project_is_shared_by_key_and_works_as_any_other(cluster, browser, project, tmp_path):
    bo = str(cluster.enrol("bo", tmp_path))
    cluster.keel("project", "create", "trial", "--private", "--no-recovery-key")
    content = "".join(f"patient {number}\n" for number in range(200_000))
    (tmp_path / "patients.txt").write_text(content)
    browser.press("Projects")
    browser.shows("Private", "a[href*=trial]")
    browser.find("a[href*=trial]").click()
    browser.shows("This folder is empty")
    browser.find("#pick-files").send_keys(str(tmp_path / "patients.txt"))
    browser.press("patients.txt")
    browser.shows("patient 41")
    assert browser.download(browser.find("#download").click).read_text() == content

    browser.press("People")
    browser.shows("has no recovery key")
    cluster.keel("project", "recovery-key", "trial", tmp_path / "recovery")
    browser.find("#who").send_keys("bo", Keys.ENTER)
    browser.shows("share a private project by the key")
    browser.press("Go back")
    key = json.loads(cluster.keel("whoami", "--json", KEEL_HOME=bo))["key"]
    browser.find("#who").clear()
    browser.find("#who").send_keys(key, Keys.ENTER)
    browser.shows(key[:8], "table")
    browser.shows("Recovery key", "table")
    cluster.keel(*browser.text("#accept").split()[1:], KEEL_HOME=bo)
    assert cluster.keel("cat", "keel://trial/patients.txt", KEEL_HOME=bo) == content.encode()
