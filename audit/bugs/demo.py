"""What the scripts share that need only `keel demo`."""

import os
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request

control = "--control" in sys.argv
# An exception gives exit code 1, so inside the demo another stands for the bug.
BUG_SHOWS = 41


def enter():
    """Starts the script anew inside a demo, in a temporary folder."""
    if not os.environ.get("INSIDE_DEMO"):
        env = os.environ | {"INSIDE_DEMO": "1", "AWS_EC2_METADATA_DISABLED": "true", "RCLONE_CONFIG": os.devnull}
        command = ["keel", "demo", "--", sys.executable, os.path.abspath(sys.argv[0]), *sys.argv[1:]]
        with tempfile.TemporaryDirectory() as folder:
            code = subprocess.call(command, env=env, cwd=folder)
        sys.exit({0: 0, BUG_SHOWS: 1}.get(code, 2))


def sh(command, check=True, **env):
    return subprocess.run(command, shell=True, check=check, stdout=subprocess.PIPE, text=True, env=os.environ | env)


def end(bugs):
    print("\n".join("BUG: " + bug for bug in bugs) or "RIGHT")
    sys.exit(BUG_SHOWS if bugs else 0)


class Browser:
    """Signed in at the demo's web site."""

    def __init__(self):
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
        self.site = os.environ["KEEL_WEB_URL"].split("/?")[0]
        self.projects = self.opener.open(os.environ["KEEL_WEB_URL"], timeout=60).url

    def open(self, address, body=None, method=None, headers=None):
        """Returns the status and the text."""
        headers = {"Sec-Fetch-Site": "same-origin"} | (headers or {})
        try:
            answer = self.opener.open(urllib.request.Request(address, body, headers, method=method), timeout=90)
        except urllib.error.HTTPError as error:
            answer = error
        return answer.status, answer.read().decode()
