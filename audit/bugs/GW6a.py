#!/usr/bin/env python3
# marks: strict
# The web site restores the only file of a deleted folder of mode 700. With --control `keel restore -r` does.
import html
import os
import re

from demo import Browser, control, end, enter, sh

enter()
os.umask(0o022)
sh("mkdir -p work/own && chmod 700 work/own && echo 1 > work/own/a && keel cp -r work keel://demo/work")
sh("keel rm -r keel://demo/work/own")
if control:
    sh("keel restore -r keel://demo/work")
else:
    browser = Browser()
    _, page = browser.open(browser.projects + "/demo/deleted?path=")
    for button in re.findall(r'action="([^"]*/restore[^"]*)"', page):
        assert browser.open(browser.site + html.unescape(button), b"")[0] == 200
sh("keel cp -r keel://demo/work back && test -f back/own/a")
mode = os.stat("back/own").st_mode & 0o777
end([f"with all that Deleted offers restored, the folder's mode is {mode:o}"] * (mode != 0o700))
