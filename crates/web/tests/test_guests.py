"""Links and shared folders, in a browser and with curl."""

import contextlib
import http.client
import io
import json
import select
import subprocess
import zipfile
from urllib.parse import urlsplit

import pytest
from harness import eventually
from selenium.webdriver import Keys
from test_mishaps import listed, names, visit


def curl(*words, stdin=None):
    """Returns the status and the body."""
    command = ["curl", "--silent", "--noproxy", "*", "--path-as-is", "--write-out", "%{http_code}", *words]
    said = subprocess.run(command, input=stdin, capture_output=True).stdout
    return int(said[-3:]), said[:-3]


@pytest.fixture
def link(cluster, project):
    for path in ["open/a b.txt", "open/sub/c.html", "open/gone", "opener", "secret/d"]:
        cluster.save(f"{project}/{path}", path.encode())
    cluster.keel("rm", f"keel://{project}/open/gone")

    def make(path, *options):
        site = ["--web", cluster.environment["KEEL_LAB_URL"]]
        return json.loads(cluster.keel("link", "create", "--json", f"keel://{project}/{path}", *site, *options))["url"]

    return make


def test_a_link_reads_its_folder_and_nothing_else_until_it_is_withdrawn(cluster, browser, project, link, tmp_path):
    url = link("open/")
    assert [curl(url), curl(url + "sub/"), curl(url + "a%20b.txt")] == [
        (200, b"a b.txt\nsub/\n"),
        (200, b"c.html\n"),
        (200, b"open/a b.txt"),
    ]
    assert [curl(url + "/"), curl(url + "/a%20b.txt")] == [curl(url), (200, b"open/a b.txt")]
    for outside in ["../opener", "%2e%2e/secret/d", "?name=../secret/", "gone", "/secret/d", "../?zip"]:
        assert curl(url + outside)[0] == 404, outside
    assert zipfile.ZipFile(io.BytesIO(curl(url + "?zip")[1])).namelist() == ["open/a b.txt", "open/sub/c.html"]
    assert [curl("-T", "-", url + "new", stdin=b"x")[0], curl("-X", "DELETE", url + "a%20b.txt")[0]] == [403, 405]
    head = curl("--head", url + "sub/c.html")[1]
    assert all(it in head for it in [b"attachment", b"sandbox", b"no-referrer", b"content-length: 15"])

    browser.get(url)
    assert names(browser) == ["a b.txt", "sub"]
    browser.press("sub")
    assert browser.download(lambda: browser.press("c.html")).read_bytes() == b"open/sub/c.html"
    nowhere = {"KEEL_HOME": str(tmp_path / "none")}
    cluster.keel("link", "open", url, tmp_path / "holder", **nowhere)
    assert cluster.keel("cat", f"keel://{project}/open/a b.txt", KEEL_HOME=str(tmp_path / "holder")) == b"open/a b.txt"

    assert curl(url[:-2] + ("0/" if url[-2] != "0" else "1/"))[0] == 404
    cluster.keel("link", "rm", project, url)
    assert [curl(url + rest)[0] for rest in ["a%20b.txt", "?cluster"]] == [404, 404]
    again = ["keel", "link", "open", url, tmp_path / "late"]
    assert subprocess.run(again, env=cluster.environment | nowhere, capture_output=True).returncode == 3


def test_a_name_behind_a_symbolic_link_is_not_called_missing(cluster, project, link, tmp_path):
    (tmp_path / "in").symlink_to("sub")
    (tmp_path / "out").symlink_to("../secret/d")
    cluster.keel("cp", "-r", f"{tmp_path}/", f"keel://{project}/open/")
    url = link("open/")
    assert [curl(url + rest)[0] for rest in ["in/", "in/c.html", "out", "none/"]] == [400, 400, 403, 404]
    archive = zipfile.ZipFile(io.BytesIO(curl(url + "?zip")[1]))
    assert b"open/out" in archive.read("open - left out.txt") and "open/out" not in archive.namelist()


def test_a_link_to_a_file_gives_that_file_alone(cluster, browser, project, link, tmp_path):
    url = link("opener")
    assert [curl(url), curl(url + "opener")] == [(200, b"opener")] * 2
    assert [curl(url + rest)[0] for rest in ["x", "opener/", "../open/"]] == [404] * 3
    browser.get(url)
    assert browser.download(browser.find("#download").click).read_bytes() == b"opener"
    cluster.keel("link", "open", url, tmp_path / "holder")
    assert cluster.keel("ls", f"keel://{project}/opener", KEEL_HOME=str(tmp_path / "holder")) == b"opener\n"


def test_a_drop_box_names_what_is_wrong_with_a_name_and_the_room_that_is_left(browser, link, tmp_path):
    """PR9, WB14."""
    url = link("open/", "--right", "add", "--limit", "1MB")
    for name, why in [("x" * 256, b"at most 255 bytes"), ("sub/.keel-a", b"begin with .keel-")]:
        status, said = curl("-T", "-", url + name, stdin=b"x")
        assert status == 400 and why in said, said
    (tmp_path / ".keel-b").write_bytes(b"x")
    (tmp_path / "large").write_bytes(b"x" * 300_000)
    browser.get(url)
    browser.shows("There is room for 1.0 MB")
    browser.find("#pick-files").send_keys(f"{tmp_path / '.keel-b'}\n{tmp_path / 'large'}")
    browser.shows("begin with .keel-")
    browser.shows("There is room for 700")


def test_a_drop_box_takes_new_files_up_to_its_limit_and_shows_none(cluster, browser, project, link, tmp_path):
    url = link("open/", "--right", "add", "--limit", "1MB")
    for name, size in [("small", 10), ("large", 300_000), ("huge", 2_000_000), ("a b.txt", 1), ("curled", 5)]:
        (tmp_path / name).write_bytes(b"x" * size)
    assert [curl("-T", tmp_path / name, url)[0] for name in ["curled", "curled", "huge"]] == [200, 409, 413]
    assert curl("-T", "-", url + "endless", stdin=b"x" * 2_000_000)[0] == 413
    assert [curl(url + rest)[0] for rest in ["curled", "sub/"]] == [403, 403] and b"curled" not in curl(url + "?zip")[1]
    slips = [["-C", "2", "-T", tmp_path / "small", url], ["-T", "-", url + "sub/"], ["-T", "-", url + "../up"]]
    assert [curl(*words, stdin=b"x")[0] for words in slips] == [400] * 3
    assert curl("-F", "file=x", url)[0] == 405
    browser.get(url)
    browser.shows("There is room for")
    browser.find("#pick-files").send_keys("\n".join(str(tmp_path / name) for name in ["small", "large", "a b.txt"]))
    browser.shows("Saved 2 of 3. The 1 not saved")
    browser.shows("that name is taken")
    assert {"open/small", "open/large", "open/curled"} <= set(listed(cluster, project))
    assert cluster.keel("cat", f"keel://{project}/open/a b.txt") == b"open/a b.txt"


def test_slow_senders_keep_no_other_out_of_a_drop_box(link):
    url = link("open/", "--right", "add")
    sockets = []
    with contextlib.ExitStack() as senders:
        for number in range(8):
            slow = senders.enter_context(contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)))
            slow.request(
                "PUT", f"{urlsplit(url).path}{number}", None, {"Content-Length": 10**6, "Expect": "100-continue"}
            )
            # The site asks for the body once the upload has its turn.
            assert slow.sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
            sockets.append(slow.sock)
        assert curl("-T", "-", url + "quick", stdin=b"x")[0] == 200
        # None has been answered, as it would be if it had stalled and made way.
        assert not select.select(sockets, [], [], 0)[0]


def test_a_drop_boxs_receipt_is_the_same_for_a_name_that_was_deleted(link):
    url = link("open/", "--right", "add")
    for name in ["gone", "never"]:
        status, receipt = curl("-T", "-", url + name, stdin=b"x")
        assert status == 200 and receipt.startswith(b"Saved. Signed by "), receipt


def test_a_drop_box_has_the_room_of_its_own_ring(cluster, project, link):
    cluster.keel("admin", "split", "--at", f"{project}/p", "--yes")
    url = link("secret/", "--right", "add", "--limit", "1MB")
    assert curl("-T", "-", url + "/first", stdin=b"x" * 900_000)[0] == 200
    assert b"100.0 kB" in curl(url)[1]


def test_a_link_whose_maker_was_revoked_is_not_listed(cluster, project, link, tmp_path):
    eve = cluster.enrol("eve", tmp_path)
    cluster.keel("share", project, "eve", "--right", "owner")
    cluster.keel("link", "create", f"keel://{project}/secret/", KEEL_HOME=str(eve))
    link("open/")
    assert len(cluster.keel("link", "ls", project).splitlines()) == 2
    cluster.keel("admin", "revoke", "eve", "--yes")
    assert [line.split()[-1] for line in cluster.keel("link", "ls", project).splitlines()] == [
        f"keel://{project}/open/".encode()
    ]


@pytest.mark.usefixtures("link")
def test_a_guest_works_in_the_folder_that_was_shared_with_her(cluster, browser, project, tmp_path):
    hal = cluster.enrol("hal", tmp_path)
    for folder, right in [("open/", "Write"), ("secret/", "Add")]:
        visit(browser, project, f"?path={folder}")
        browser.press("Share")
        browser.find("#right").send_keys(right)
        browser.find("#days").send_keys("a week")
        browser.find("#who").send_keys("hal", Keys.ENTER)
        browser.shows(f"/{folder} until", "table")
    owners_page = browser.current_url

    browser.get(cluster.web(KEEL_HOME=str(hal)))
    browser.shows("Contributor", f"a[href*={project}]")
    browser.find(f"a[href*={project}]").click()
    browser.shows("Shared with you")
    assert "opener" not in browser.text()
    browser.press("secret")
    browser.shows("cannot see any")
    (tmp_path / "new").write_text("x")
    browser.find("#pick-files").send_keys(str(tmp_path / "new"))
    browser.shows("Saved 1 of 1")
    browser.press("open")
    browser.shows("a b.txt")
    browser.find("#pick-files").send_keys(str(tmp_path / "new"))
    browser.press("new")
    browser.press("Rename or move")
    browser.find("#name").send_keys(Keys.END, "er", Keys.ENTER)
    browser.shows("open/newer", "h1")
    browser.press("Activity")
    browser.shows("gone")
    browser.press("Deleted")
    browser.shows("2 deleted files")
    visit(browser, project, "/file?path=opener")
    browser.shows("Not allowed")
    guests_page = browser.current_url
    assert {"open/newer", "secret/new"} <= set(listed(cluster, project))

    browser.get(owners_page)
    browser.press("End the access to open/")
    # The page from before the click shows both, and the form's answer would replace the next page.
    eventually("one folder alone", lambda: "/secret/" in (shown := browser.text("table")) and "/open/" not in shown)
    browser.get(guests_page.replace("opener", "open/newer"))
    browser.shows("Not allowed")


def test_a_name_that_is_nearly_right_brings_the_folders_form_back_with_the_right_one(
    cluster, browser, project, tmp_path
):
    cluster.enrol(f"{project}@lab", tmp_path)
    cluster.keel("cp", "-", f"keel://{project}/paper/draft", stdin=b"draft")
    browser.refresh()
    browser.press("paper")
    browser.press("Share")
    browser.find("#right").send_keys("Write")
    browser.find("#days").send_keys("a week")
    browser.find("#who").send_keys(project.upper(), Keys.ENTER)
    browser.shows(f"the nearest is {project}@lab")
    kept = [browser.find(it).get_attribute("value") for it in ["#who", "#right", "#days"]]
    assert kept == [project.upper(), "write", "7"]
    assert f"{project}@lab".encode() not in cluster.keel("project", "members", project)


def test_a_mistyped_name_keeps_the_right_only_to_add_at_a_projects_top(browser, project):
    browser.press("Share")
    browser.find("#right").send_keys("Add")
    browser.find("#who").send_keys("nobody-at-all", Keys.ENTER)
    browser.shows("Nothing was shared")
    assert browser.find("#right").get_attribute("value") == "add"


def test_a_reload_makes_no_second_link(cluster, browser, project):
    browser.press("Share")
    browser.press("Make the link")
    browser.shows("Your link")
    eventually("the page's script", lambda: browser.execute_script("return document.readyState") == "complete")
    browser.refresh()
    browser.shows("Make a link")
    assert len(cluster.keel("--json", "link", "ls", project).splitlines()) == 1
