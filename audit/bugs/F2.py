#!/usr/bin/env python3
# marks: strict
"""The site lets a group be an owner, and then lets the last real owner leave. Nobody can manage the project afterwards.

Standard library only. Exits 1 if the bug shows, 0 if it does not, and 2 if it could not tell.
"""
import http.client, re
from gateway import end, env, keel, run_inside

run_inside("keel", "demo")

from urllib.parse import urlencode, urlsplit

def site(method, path, form=None, cookie=None):
    link = http.client.HTTPConnection(web.netloc, timeout=60)
    headers = {"origin": f"http://{web.netloc}", "content-type": "application/x-www-form-urlencoded", "cookie": cookie or ""}
    link.request(method, path, form and urlencode(form), headers)
    return link.getresponse()

web = urlsplit(env["KEEL_WEB_URL"])
signed_in = site("GET", "/?" + web.query)
cookie, people = signed_in.getheader("set-cookie").split(";")[0], signed_in.getheader("location") + "/reef/people?path="
me = re.search("[0-9a-f]{64}", keel("whoami", "--json").stdout.split('"key"')[1])[0]
for command in (["project", "create", "reef"], ["admin", "group", "lab", "--manager", me, "--yes"], ["group", "add", "lab", me]):
    keel(*command, check=True)

print("control, keel share reef @lab owner:", keel("share", "reef", "@lab", "--right", "owner").stderr.strip())
print("control, the only owner removes herself:", site("POST", people, {"who": me, "right": "none"}, cookie).status)
made = site("POST", people, {"who": "@lab", "right": "own"}, cookie).status
print("the site makes @lab an owner:", made)
print("the only real owner removes herself:", site("POST", people, {"who": me, "right": "none"}, cookie).status)
print(keel("project", "members", "reef").stdout)
change = keel("project", "set", "reef", "--keep-for", "7d")
print("she is in @lab and manages it. keel project set:", change.returncode, change.stderr.strip())
end(made < 400 or change.returncode != 0)
