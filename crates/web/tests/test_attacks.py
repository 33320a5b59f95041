"""A hostile colleague saves files, and a hostile page is open in the same browser."""

import contextlib
import http.server
import threading
from urllib.parse import urlsplit

from selenium.webdriver import Keys

from harness import eventually

# Leaves a mark in the site's own storage.
SCRIPT = "localStorage.ran=1"
MARKUP = f"\"'></title></pre></bdi><img id=planted src=x onerror={SCRIPT}><script>{SCRIPT}</script>"


def assert_nothing_ran(browser):
    assert browser.execute_script("return [localStorage.ran, document.getElementById('planted')]") == [None, None]


@contextlib.contextmanager
def other_site():
    """Serves an empty page on another port. Gives the port, and the cookies that browsers have sent to it."""
    cookies = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            cookies.extend(self.headers.get_all("Cookie", []))
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(b"<!doctype html><body>")

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port, cookies
        server.shutdown()


def test_hostile_names_are_shown_as_text(cluster, browser, project, tmp_path):
    name = MARKUP.replace("/", "")
    mallory = str(cluster.enrol(MARKUP, tmp_path))
    browser.press("People")
    browser.find("#who").send_keys(MARKUP + "nobody", Keys.ENTER)
    browser.shows("nobody is enrolled")
    assert_nothing_ran(browser)
    browser.shows("Owner")

    cluster.keel("share", project, MARKUP, "--right", "write")
    for path in [f"{name}/{name}", f"{name}/gone{name}"]:
        cluster.keel("cp", "-", f"keel://{project}/{path}", stdin=MARKUP.encode(), KEEL_HOME=mallory)
    cluster.keel("rm", f"keel://{project}/{name}/gone{name}", KEEL_HOME=mallory)
    steps = [("Files", name), (name, MARKUP), (name, "History"), ("Deleted", f"gone{name}"), ("People", MARKUP)]
    for press, words in steps:
        browser.execute_script("[...document.links].findLast((it) => it.innerText.trim() == arguments[0]).click()", press)
        browser.shows(words)
        assert_nothing_ran(browser)

    browser.press("Files")
    (tmp_path / f"up{name}").touch()
    browser.find("#pick-files").send_keys(str(tmp_path / f"up{name}"))
    browser.shows(f"up{name}", "#listing")
    assert_nothing_ran(browser)


def test_a_name_cannot_hide_its_ending_or_lead_to_another_page(cluster, browser, project):
    cluster.keel("cp", "--yes", "-", f"keel://{project}/../../sign-out", stdin=b"still a file")
    cluster.save(f"{project}/photo\u202egnp.exe", b"")
    browser.refresh()
    browser.shows(r"photo\u{202e}gnp.exe")
    for rows in ["..", "..", "sign-out"]:
        heading = browser.text("h1")
        browser.shows(rows, "tbody")
        browser.find("tbody a").click()
        eventually("the next page", lambda: browser.text("h1") not in ["", heading])
    browser.shows("still a file")


def test_a_stored_page_or_drawing_runs_no_script(cluster, browser, project):
    drawing = f'<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"><script>{SCRIPT}</script></svg>'
    folder = browser.current_url
    for name, content in [("page.html", MARKUP), ("drawing.svg", drawing)]:
        cluster.save(f"{project}/{name}", content.encode())
        browser.get(folder)
        browser.press(name)
        if name.endswith(".svg"):
            eventually("the drawing", lambda: browser.find(".preview img").get_property("naturalWidth") == 9)
        else:
            browser.shows(MARKUP, ".preview")
        # If the file is opened as a page, the browser saves it and does not show it.
        address = browser.find("#download").get_attribute("href")
        assert browser.download(lambda: browser.get(address)).read_text() == content
        assert_nothing_ran(browser)


def test_markup_that_got_into_a_page_would_not_run(browser, project):
    refused = """const [script, done] = arguments;
        addEventListener("securitypolicyviolation", () => done(true));
        document.body.insertAdjacentHTML("beforeend", `<img src=/nothing onerror="${script}">`);"""
    assert browser.execute_async_script(refused, SCRIPT)
    assert_nothing_ran(browser)


def test_another_site_can_neither_read_nor_change_nor_frame(cluster, browser, project):
    cluster.save(f"{project}/secret.svg", b'<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"/>')
    folder = browser.current_url
    # The hostile page is even told the user's prefix, which it has no way to learn.
    pages, file = folder.split("?")[0], "path=secret.svg&latest=1"
    attempts = """const [pages, file, done] = arguments;
        const worked = (attempt) => attempt.then(() => true, () => false);
        const image = Object.assign(new Image(), { src: `${pages}/content?${file}` });
        Promise.all([
            fetch(`${pages}/content?${file}`, { credentials: "include" }),
            fetch(`${pages}/content?${file}`, { credentials: "include", method: "PUT", body: "forged" }),
            image.decode(),
        ].map(worked)).then(done);"""
    frame = """const [src, onload] = arguments;
        document.body.append(Object.assign(document.createElement("iframe"), { src, onload }));"""
    post = """const form = Object.assign(document.createElement("form"), { method: "post", action: arguments[0] });
        document.body.appendChild(form).submit();"""

    with other_site() as (port, cookies):
        # A browser takes the first for the same site as Keel's, and sends Keel's cookie with its requests to Keel.
        for host in [urlsplit(folder).hostname, "localhost"]:
            browser.get(f"http://{host}:{port}/")
            assert browser.execute_async_script(attempts, pages, file) == [False, False, False]
            browser.execute_async_script(frame, folder)
            browser.switch_to.frame(0)
            assert browser.text("#listing") == ""
            browser.switch_to.default_content()
            browser.execute_script(post, f"{pages}/delete?{file}")
            browser.shows("did not come from one of the site's own pages")
        assert cookies == []
    assert len(cluster.keel("log", f"keel://{project}/secret.svg").splitlines()) == 1
