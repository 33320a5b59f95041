"""What the scripts that speak S3 share."""
import hashlib, hmac, http.client, os, subprocess, sys, tempfile, time
from urllib.parse import quote

env = os.environ


def run_inside(*cluster):
    """Runs the calling script again, inside the cluster that this command starts, and exits with its verdict."""
    if "INSIDE" in env:
        return
    with tempfile.TemporaryDirectory() as work:
        verdict = os.path.join(work, "verdict")
        subprocess.run([*cluster, "--", sys.executable, os.path.abspath(sys.argv[0])], cwd=work, env={**env, "INSIDE": verdict}, timeout=280)
        sys.exit(int(open(verdict).read()) if os.path.exists(verdict) else 2)


def end(shown):
    print("THE BUG SHOWS" if shown else "the bug does not show")
    open(env["INSIDE"], "w").write(str(int(bool(shown))))
    sys.exit()


def keel(*args, **more):
    return subprocess.run(["keel", *args], capture_output=True, text=True, **more)


def s3(method, path, query={}, body=b"", headers={}):
    """One request with Signature Version 4. Returns the status and the body."""
    host, now = env["AWS_ENDPOINT_URL"].removeprefix("http://"), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    path, query = quote(path), "&".join(sorted(f"{quote(k, safe='')}={quote(v, safe='')}" for k, v in query.items()))
    headers = dict(sorted({"host": host, "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": now, **headers}.items()))
    names, scope = ";".join(headers), f"{now[:8]}/keel/s3/aws4_request"
    request = "\n".join([method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", names, headers["x-amz-content-sha256"]])
    key = ("AWS4" + env["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
        key = hmac.digest(key, part.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={env['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    link = http.client.HTTPConnection(host, timeout=100)
    link.request(method, path + "?" * bool(query) + query, body, headers)
    reply = link.getresponse()
    return reply.status, reply.read()
