"""A new user with no terminal does a day's work, over HTTPS.

The provider is the demo's, unless KEEL_KEYCLOAK names the folder of a Keycloak, as `cargo xtask long keycloak` has it.
"""

import json
import os
import random
import re
import signal
import ssl
import subprocess
import urllib.request
import zipfile

import pytest
from harness import PATIENCE_S, eventually
from selenium.webdriver import Keys

from lab import Client, Lab, demo_provider, free_port

PASSWORD = "coral reef"


def keycloak(home, lab, site_port):
    port = free_port()
    users = [
        dict(
            username=name,
            email=f"{name}@uni.example",
            firstName=name,
            lastName="Ng",
            enabled=True,
            groups=["ocean"],
            credentials=[dict(type="password", value=PASSWORD)],
        )
        for name in ["ada", "bo"]
    ]
    groups = dict(
        name="groups",
        protocol="openid-connect",
        protocolMapper="oidc-group-membership-mapper",
        config={"claim.name": "groups", "full.path": "false", "id.token.claim": "true"},
    )
    client = dict(
        clientId="keel",
        secret="s3cret",
        redirectUris=[f"https://127.0.0.1:{site_port}/signed-in"],
        attributes={"pkce.code.challenge.method": "S256"},
        protocolMappers=[groups],
    )
    realm = dict(realm="uni", enabled=True, groups=[dict(name="ocean")], users=users, clients=[client])
    os.makedirs(f"{home}/data/import", exist_ok=True)
    with open(f"{home}/data/import/uni-realm.json", "w") as file:
        json.dump(realm, file)
    listen = ["--http-host=127.0.0.1", f"--http-port={free_port()}", f"--https-port={port}"]
    tls = [f"--https-certificate-file={lab.pem}", f"--https-certificate-key-file={lab.pem}"]
    process = subprocess.Popen(
        [f"{home}/bin/kc.sh", "start-dev", "--db=dev-mem", "--import-realm", *listen, *tls], start_new_session=True
    )
    issuer = f"https://127.0.0.1:{port}/realms/uni"

    def answers():
        assert process.poll() is None, "Keycloak has stopped"
        try:
            return urllib.request.urlopen(issuer, context=ssl.create_default_context(cafile=lab.trusted))
        except OSError:
            return None

    try:
        eventually("Keycloak", answers, patience_s=5 * PATIENCE_S)
        yield {"issuer": issuer, "client_id": "keel", "client_secret": "s3cret", "require.groups": "ocean"}
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.fixture
def lab(cluster, tmp_path):
    lab, port, home = Lab(cluster, tmp_path, "ocean"), free_port(), os.environ.get("KEEL_KEYCLOAK")
    lab.password = PASSWORD if home else cluster.environment["KEEL_LAB_PASSWORD"]
    providers = keycloak(home, lab, port) if home else (it for it in [demo_provider(cluster)])
    try:
        lab.start_site("ocean-site", next(providers), port)
        yield lab
    finally:
        providers.close()


def sign_in(browser, lab, name, is_new=True):
    browser.execute_cdp_cmd("Network.clearBrowserCookies", {})
    browser.get(lab.url)
    browser.press("Sign in")
    browser.find("#username").send_keys(name)
    browser.find("#password").send_keys(lab.password, Keys.ENTER)
    if is_new:
        browser.shows(f"{name}@ocean")
        browser.press("Create my account")
    browser.shows("New project")


def fill(browser, field, text):
    browser.find(field).clear()
    browser.find(field).send_keys(text)


def unzipped(browser):
    with zipfile.ZipFile(browser.download(lambda: browser.press("Download as zip"))) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


def test_a_days_work(cluster, browser, lab, tmp_path):
    files = {f"dive {number // 100}/café-{number}.csv": b"%d" % number * 500 for number in range(300)}
    files["film.bin"] = random.Random(1).randbytes(3_000_000)
    for path, content in files.items():
        (tmp_path / "run" / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "run" / path).write_bytes(content)
    sign_in(browser, lab, "bo")
    sign_in(browser, lab, "ada")
    browser.press("New project")
    browser.find("#project-name").send_keys("reef", Keys.ENTER)
    browser.shows("This folder is empty")
    browser.find("#pick-folder").send_keys(str(tmp_path / "run"))
    browser.shows("Saved 301 of 301")
    requests = (
        "return performance.getEntriesByType('resource').filter((it) => /\\/(latest|files)\\?/.test(it.name)).length"
    )
    assert browser.execute_script(requests) <= 12

    browser.press("run")
    browser.press("film.bin")
    browser.press("Rename or move")
    fill(browser, "#name", "shark.bin")
    fill(browser, "#folder", "/run/films" + Keys.ENTER)
    browser.shows("reef/run/films/shark.bin", "h1")
    files["films/shark.bin"] = files.pop("film.bin")
    browser.press("run")
    browser.press("Rename or move")
    fill(browser, "#name", "2027" + Keys.ENTER)
    browser.shows("reef/2027", "h1")
    whole = {f"2027/{path}": content for path, content in files.items()}
    assert unzipped(browser) == whole

    browser.press("dive 1")
    browser.press("Delete this folder")
    browser.press("Delete the folder")
    browser.shows("3 items")
    browser.press("Deleted")
    browser.press("Restore folder")
    browser.shows("Restore 100 files")
    browser.press("Restore them")
    browser.shows("100 items")
    browser.find("input[type=search]").send_keys("cafe-299", Keys.ENTER)
    browser.shows("0 items found")
    browser.press("Search the whole project")
    browser.shows("2027/dive 2/café-299.csv", "tbody")

    browser.press("People")
    browser.find("#right").send_keys("Writer")
    browser.find("#who").send_keys("bo@ocean", Keys.ENTER)
    browser.shows("bo@ocean", "table")
    sign_in(browser, lab, "bo", is_new=False)
    browser.find("a[href*=reef]").click()
    browser.press("2027")
    assert unzipped(browser) == whole
    browser.press("films")
    browser.press("shark.bin")
    browser.press("Delete")
    browser.answer(True)
    browser.shows("This file was deleted")

    sign_in(browser, lab, "ada", is_new=False)
    browser.find("a[href*=reef]").click()
    browser.press("Activity")
    browser.shows("The latest 100 changes")
    assert re.match(r"\s*2027/films/shark.bin\s+Deleted\s+bo@ocean", browser.text("tbody tr"))

    browser.press("Files")
    browser.press("2027")
    browser.press("dive 0")
    browser.press("Share")
    browser.press("Make the link")
    link = browser.find("#address").text
    stranger = Client(lab)
    assert stranger.ask(link + "caf%C3%A9-7.csv").body == b"7" * 500
    browser.press("Sign out")
    lab.restart()
    sign_in(browser, lab, "ada", is_new=False)
    assert stranger.ask(link + "caf%C3%A9-8.csv").body == b"8" * 500
    browser.find("a[href*=reef]").click()
    browser.press("People")
    browser.find("#links button").click()
    browser.answer(True)
    eventually("the link to go", lambda: "Owner" in browser.text("table") and not browser.text("#links"))
    assert stranger.ask(link + "caf%C3%A9-7.csv").status == 404

    laptop = cluster.environment | {"KEEL_HOME": str(tmp_path / "laptop"), "SSL_CERT_FILE": str(lab.trusted)}
    with subprocess.Popen(
        ["keel", "login", lab.url, "--device", "laptop"],
        env=laptop,
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as login:
        code = next(line for line in login.stderr if re.fullmatch(r"\s+\w{64}\s", line))
        browser.press("Devices")
        browser.find("#code").send_keys(code)
        assert login.wait(PATIENCE_S) == 0
    listing = ["keel", "ls", "keel://reef"]
    assert subprocess.run(listing, env=laptop, capture_output=True).stdout == b"2027/\n"
    browser.refresh()
    browser.press("End laptop")
    browser.answer(True)
    eventually(
        "the laptop to go", lambda: "This site" in browser.text("table") and "laptop" not in browser.text("table")
    )
    assert b"may not read" in subprocess.run(listing, env=laptop, capture_output=True).stderr

    browser.press("Sign out")
    browser.press("Sign in")
    browser.find("#password")
