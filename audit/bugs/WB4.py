#!/usr/bin/env python3
# marks: strict
# Asks the web site about files with unusual names, bytes and modes. With --control they are ordinary.
import os
import re
from urllib.parse import quote

from demo import Browser, control, end, enter, sh

enter()
os.umask(0o022)
browser, bugs = Browser(), []


def page(address):
    status, text = browser.open(browser.projects + address)
    assert status == 200, (address, status)
    return re.sub("<[^>]*>", " ", text)


sh("keel project create bare" + ("" if control else " && keel project set bare --keep-versions 0 --yes"))
sh("echo kept | keel cp - keel://bare/a && keel snapshot create keel://bare paper && keel rm keel://bare/a")
assert sh("keel cat keel://bare@paper/a").stdout == "kept\n"
if "No version is kept" in page("/bare/deleted?path="):
    bugs.append("Deleted says that no version is kept of a file that a snapshot serves")

mode = 0o644 if control else 0o600
sh(f"echo old > secret && chmod {mode:o} secret && keel cp secret keel://demo/secret")
assert browser.open(browser.projects + "/demo/content?path=secret&latest=1", b"new", "PUT")[0] == 200
sh("keel cp keel://demo/secret back")
if os.stat("back").st_mode & 0o777 != mode:
    bugs.append("an upload over a file drops its mode")

name = "r\u00e9sum\u00e9"
saved_as = name if control else "re\u0301sume\u0301"
sh(f"echo x | aws s3 cp - s3://demo/people/{saved_as}")
if "0 items found" in page("/demo?path=people/&name=" + quote(name)):
    bugs.append("Find by name misses a name with decomposed accents")

with open("byte.txt", "wb") as file:
    file.write(b"e" if control else b"\xe9")
sh("keel cp byte.txt keel://demo/byte.txt")
if "is empty" in page("/demo/file?path=byte.txt"):
    bugs.append("the preview calls a file of one byte empty")
end(bugs)
