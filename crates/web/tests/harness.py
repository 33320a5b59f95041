"""A real cluster with a real `keel web`, and a real browser."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException, WebDriverException
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

# Selenium must reach the driver directly.
os.environ["no_proxy"] = "localhost,127.0.0.1"

# The limit exists only so that a test which hangs ends.
PATIENCE_S = 120

# A command that prints its environment, and runs until its input closes.
TELL = "import json, os, sys; print(json.dumps(dict(os.environ)), flush=True); sys.stdin.read()"


def eventually(what, find, patience_s=PATIENCE_S):
    """Returns the first true result. A page may be replaced while it is being read, so a browser's error is a "not yet"."""
    deadline, error = time.monotonic() + patience_s, None
    while time.monotonic() < deadline:
        try:
            if found := find():
                return found
        except WebDriverException as raised:
            error = raised
        time.sleep(0.05)
    raise AssertionError(f"gave up waiting for {what}") from error


class Cluster:
    """`keel demo` or `keel-lab up`, and the environment that it gives its command."""

    def __init__(self, *command):
        own = {name: value for name, value in os.environ.items() if not name.startswith("KEEL_")}
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.process = subprocess.Popen([*command, "--", sys.executable, "-c", TELL], env=own, **pipes)
        self.environment = json.loads(self.process.stdout.readline())
        self.sites = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for site in self.sites:
            site.kill()
            site.communicate()
        self.process.communicate(timeout=PATIENCE_S)

    def keel(self, *words, stdin=b"", **environment):
        """Returns what the command printed."""
        done = subprocess.run(["keel", *words], input=stdin, capture_output=True, env=self.environment | environment)
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout

    def save(self, address, content):
        self.keel("cp", "-", f"keel://{address}", stdin=content)

    def enrol(self, name, folder):
        """Returns the new user's profile."""
        self.keel("admin", "invite", name, "--out", folder / "invite", "--yes")
        self.keel("login", folder / "invite", KEEL_HOME=str(folder / "profile"))
        return folder / "profile"

    def web(self, *options, **environment):
        """Starts `keel web`, and returns the address at which to sign in."""
        command = ["keel", "web", "--json", *options]
        self.sites.append(subprocess.Popen(command, env=self.environment | environment, stdout=subprocess.PIPE))
        return json.loads(self.sites[-1].stdout.readline())["url"]


class Browser(webdriver.Chrome):
    def __init__(self, downloads: Path):
        options = webdriver.ChromeOptions()
        options.add_argument("--headless")
        options.add_argument("--window-size=1280,900")
        # The browser may reach nothing but this machine.
        options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost")
        for flag in ["gpu", "quic", "background-networking", "component-update", "sync", "dev-shm-usage"]:
            options.add_argument(f"--disable-{flag}")
        options.add_argument("--no-proxy-server")
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")
        options.accept_insecure_certs = True
        options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        super().__init__(options, webdriver.ChromeService(shutil.which("chromedriver")))
        self.downloads = downloads

    def find(self, selector):
        return eventually(selector, lambda: self.find_element(By.CSS_SELECTOR, selector))

    def text(self, selector="main"):
        return self.execute_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector)

    def shows(self, words, selector="main"):
        try:
            eventually(f"{words!r} in {selector}", lambda: words in self.text(selector))
        except AssertionError as error:
            raise AssertionError(f"{error}, which shows {self.text(selector)!r}") from error

    def press(self, words):
        """Clicks the first visible link or button that has exactly these words, or this label."""

        def click():
            found = self.execute_script(
                """return [...document.querySelectorAll("a, button")].find((it) =>
                    it.checkVisibility() && [it.innerText.trim(), it.ariaLabel].includes(arguments[0]))""",
                words,
            )
            return found and not found.click()

        eventually(f"something to press named {words!r}", click)

    def answer(self, yes):
        dialog = eventually("a question", lambda: self.switch_to.alert)
        dialog.accept() if yes else dialog.dismiss()

    def type(self, *keys):
        ActionChains(self).send_keys(*keys).perform()

    def tab_to(self, words):
        for _ in range(60):
            self.type(Keys.TAB)
            if self.focused_name().startswith(words):
                return
        raise AssertionError(f"the Tab key does not reach {words!r}")

    def focused_name(self):
        """A page that refreshes itself may replace the element between the two requests."""
        while True:
            with contextlib.suppress(StaleElementReferenceException):
                return self.switch_to.active_element.accessible_name.strip()

    def download(self, click):
        """Returns the file that this click saves."""
        before = set(self.downloads.iterdir())
        click()
        is_whole = lambda file: file.suffix != ".crdownload" and not file.name.startswith(".")
        return eventually("a download", lambda: next(filter(is_whole, set(self.downloads.iterdir()) - before), None))

    def be_a_phone(self):
        metrics = dict(width=360, height=740, deviceScaleFactor=2, mobile=True)
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
