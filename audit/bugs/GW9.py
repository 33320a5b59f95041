#!/usr/bin/env python3
# marks: strict
# The web site restores a file whose name has become a folder's. With --control the folder has another name.
import html
import re

from demo import Browser, control, end, enter, sh

enter()
browser = Browser()
sh("keel project create study && echo 1 > x")
sh("keel cp x keel://study/work/results && keel rm keel://study/work/results")
sh(f"keel cp x keel://study/work/{'other' if control else 'results'}/run-1")
_, page = browser.open(browser.projects + "/study/deleted?path=")
status, _ = browser.open(browser.site + html.unescape(re.search(r'action="([^"]*/restore[^"]*)"', page)[1]), b"")
code = sh("keel sync keel://study/work there", check=False).returncode
end([f"Restore got {status}, and a download of the folder then exits with {code}"] * (status == 200 and code != 0))
