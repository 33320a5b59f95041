#!/usr/bin/env python3
# marks: timing; needs: root
# A large folder has no page on the web site while files move, if the project keeps no history. --control keeps
# history.
import collections
import os
import re
import threading
import urllib.request

from demo import control, enter
from gateway import client, sh, verdict

enter()
s3 = client()
URL, KEY, SECRET = (os.environ["AWS_" + it] for it in ["ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"])

site = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
first = site.open(os.environ["KEEL_WEB_URL"])
base = os.environ["KEEL_WEB_URL"].split("/?")[0] + re.search(r"/[0-9a-f]{20}", first.url + first.read().decode())[0]
sh("keel project create study" + ("" if control else "; keel project set study --keep-versions 0 --yes"))
sh("mkdir set; cd set; seq -f m%g 9000 | xargs touch; touch a-data0 a-data1 z-hot; keel sync . keel://study/set")


def move(number):
    ends = [f"keel://study/set/a-data{number}", f"keel://study/set/z-data{number}"]
    while not stop.is_set():
        sh(f"keel mv {ends[0]} {ends[1]}")
        ends.reverse()


def save():
    while not stop.is_set():
        s3.put_object(Bucket="study", Key="set/z-hot", Body=os.urandom(4))


stop, codes = threading.Event(), collections.Counter()
threads = [threading.Thread(target=move, args=(it,)) for it in range(2)] + [threading.Thread(target=save)]
[it.start() for it in threads]
for _ in range(25):
    try:
        codes[site.open(base + "/projects/study?path=set/&name=-data").status] += 1
    except urllib.error.HTTPError as error:
        codes[error.code] += 1
stop.set()
[it.join() for it in threads]
print(dict(codes))
assert set(codes) <= {200, 503}
verdict(codes[503] > 0)
