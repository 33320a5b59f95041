#!/usr/bin/env python3
# marks: strict; needs: root
# The web site shows a snapshot while three of four primaries are down. With --control only one is.
import os
import re
import subprocess as sp
import sys
import time

from cluster import Cluster, enter, unsure
from demo import Browser, control

enter()
c = Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("u")
c.must("u", "project", "create", "p")
c.must("u", "cp", "-", "keel://p/answer", input="42")
c.must("u", "snapshot", "create", "keel://p", "paper")
web = sp.Popen(["keel", "web"], env=os.environ | {"KEEL_HOME": c.top + "/u"}, stdout=sp.PIPE, text=True)
os.environ["KEEL_WEB_URL"] = next(it[0] for line in web.stdout if (it := re.search(r"http\S*token=\w+", line)))
browser = Browser()
pages = [browser.projects + "/p@paper" + page for page in ("?path=", "/file?path=answer")]
[browser.open(page)[0] for page in pages] == [200, 200] or unsure("the pages fail before the outage")
time.sleep(2)
c.stop(*["d-1"] if control else ["b-1", "c-1", "d-1"])
time.sleep(3)
c.must("u", "cat", "keel://p@paper/answer")
got = [browser.open(page)[0] for page in pages]
print("`keel cat` reads the snapshot, and the pages of its folder and its file give", got)
sys.exit(got != [200, 200])
