"""The site works with a keyboard, and on a phone."""

import json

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
    steps = [("Files", name), (name, "History"), ("Rename or move", "In the folder"), ("Activity", "Added"), ("Deleted", "Restore"), ("People", "Owner")]
    for press, words in [*steps, ("Projects", "New project"), ("Devices", "This site"), ("Cluster", "Ring 0")]:
        browser.press(press)
        browser.shows(words)
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 360, press
        nameless = """return [...document.querySelectorAll("a, button, input, select")]
            .filter((it) => it.checkVisibility() && !(it.innerText.trim() || it.ariaLabel || it.labels?.length))
            .map((it) => it.outerHTML)"""
        assert browser.execute_script(nameless) == []
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
