"""The site works with a keyboard, on a phone, and from a lab's gateway."""

import json

import trustme
from selenium.webdriver import Keys

from harness import eventually


def test_the_keyboard_alone_signs_in_and_makes_a_project_and_a_folder(cluster, browser):
    site, token = cluster.environment["KEEL_WEB_URL"].split("?token=")
    browser.get(site)
    eventually("the focus", lambda: browser.switch_to.active_element.accessible_name == "Token")
    browser.type(token, Keys.ENTER)
    for button, name, result in [("New project", "typed", "typed"), ("New folder", "raw data", "typed/raw data")]:
        browser.shows(button)
        browser.tab_to(button)
        browser.type(Keys.ENTER, name, Keys.ENTER)
        browser.shows(result, "h1")
    assert json.loads(cluster.keel("ls", "--json", "keel://typed"))["path"] == "raw data/"
    browser.shows("Upload files")
    browser.tab_to("Upload files")

    browser.press("Cluster")
    browser.shows("Ring 3")
    browser.tab_to("Ring 3")
    drawn = browser.find("#rings table").id
    eventually("the table to be drawn again", lambda: browser.find("#rings table").id != drawn)
    browser.type(Keys.ENTER)
    browser.shows("The lines show ring 3")


def test_every_page_fits_a_phone_and_names_its_controls(cluster, browser, project):
    name = "a-very-long-name-" * 8 + ".csv"
    for path in [name, "gone-" + name]:
        cluster.save(f"{project}/{path}", b"wide," * 200)
    cluster.keel("rm", f"keel://{project}/gone-{name}")
    browser.be_a_phone()
    steps = [("Files", name), (name, "History"), ("Deleted", "Restore"), ("People", "Owner")]
    for press, words in [*steps, ("Projects", "New project"), ("Cluster", "Ring 0")]:
        browser.press(press)
        browser.shows(words)
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 360, press
        nameless = """return [...document.querySelectorAll("a, button, input, select")]
            .filter((it) => it.checkVisibility() && !(it.innerText.trim() || it.ariaLabel || it.labels?.length))
            .map((it) => it.outerHTML)"""
        assert browser.execute_script(nameless) == []
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_a_labs_site_serves_each_member_over_https(cluster, browser, tmp_path):
    cy, pem = cluster.enrol("cy", tmp_path), tmp_path / "lab.pem"
    trustme.CA().issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem)
    own, theirs = cluster.web("--tls-cert", pem, "--tls-key", pem, "--user", cy, users=2)
    browser.get(own)
    browser.shows("Owner")
    own_page = browser.current_url
    assert own_page.startswith("https://") and "token" not in own_page
    assert [cookie["secure"] for cookie in browser.get_cookies()] == [True]

    browser.get(theirs)
    browser.shows("No project here is open to you")
    eventually("the user's name", lambda: browser.refresh() or "cy" in browser.text(".place"))
    browser.press("Sign out")
    browser.shows("Sign in")
    browser.get(own_page)
    browser.shows("Owner")

    # No impostor can answer over HTTPS, so there a token lasts, and the lab need not hand out new ones.
    [again] = cluster.web("--tls-cert", pem, "--tls-key", pem)
    assert again.split("?")[1] == own.split("?")[1]
    assert open(f"{cy}/web.token").read().strip() not in theirs, "the token outlives signing out"


def test_signing_out_ends_the_session_and_the_token_at_every_site_of_the_profile(cluster, browser, tmp_path):
    di, pem = cluster.enrol("di", tmp_path), tmp_path / "lab.pem"
    trustme.CA().issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem)
    first, second = (cluster.web("--tls-cert", pem, "--tls-key", pem, "--user", di, users=2)[1] for _ in range(2))
    browser.get(second)
    browser.shows("No project here is open to you")
    page, [cookie] = browser.current_url, browser.get_cookies()
    browser.get(first)
    browser.press("Sign out")
    browser.shows("Sign in")

    browser.add_cookie(cookie)
    browser.get(page)
    browser.shows("You are signed out")
    browser.get(second)
    browser.shows("not one of this site's")
    with open(f"{di}/web.token") as renewed:
        browser.get(f"{second.split('=')[0]}={renewed.read().strip()}")
    browser.shows("No project here is open to you")
