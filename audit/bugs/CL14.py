#!/usr/bin/env python3
# marks: strict; needs: root
import os
import random
import subprocess
import tempfile
import time

from demo import control, end, enter, sh

enter()
ip = f"127.{random.randrange(20, 220)}.{random.randrange(250)}.1"
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    sh(
        f"openssl req -x509 -newkey rsa:2048 -nodes -keyout k.pem -out c.pem -subj /CN=t "
        f"-addext subjectAltName=IP:{ip} 2>/dev/null"
    )
    sites = [
        subprocess.Popen(
            f"keel web --listen {ip}:{port} --tls-cert c.pem --tls-key k.pem".split(), stdout=subprocess.DEVNULL
        )
        for port in (19501, 19502)
    ]
    try:
        time.sleep(3)
        token = open(os.environ["KEEL_HOME"] + "/web.token").read().strip()

        def curl(words):
            return sh(f"curl -s --noproxy '*' --cacert c.pem {words}").stdout

        def sign_in(port):
            return curl(
                f"-o /dev/null -c jar -w '%{{redirect_url}}' 'https://{ip}:{port}/?token={token}'"
            ).removesuffix("/projects")

        assert (
            curl(f"-b jar -X POST -H 'sec-fetch-site: same-origin' -w '%{{http_code}}' {sign_in(19501)}/sign-out")
            == "303"
        )
        time.sleep(2)
        pages = sign_in(19501 if control else 19502)
        got = pages and curl(f"-b jar '{pages}/projects/demo/content?path=hello.txt'")
    finally:
        for site in sites:
            site.kill()
end([f"after signing out, the old token reads {got[:40]!r}"] * bool(got))
