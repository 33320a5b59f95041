"""Real clusters, real gateways, and clients pointed at them."""

import contextlib
import http.client
import json
import os
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import boto3
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

MIB = 1024 * 1024

# A command that prints its environment, and runs until its input closes.
TELL = "import json, os, sys; print(json.dumps(dict(os.environ)), flush=True); sys.stdin.read()"


def clean_environment():
    """The environment for a tool. None of the developer's own settings or credentials may reach it."""
    theirs = ("AWS_", "RCLONE_", "KEEL_")
    kept = {name: value for name, value in os.environ.items() if not name.startswith(theirs)}
    nowhere = dict.fromkeys(["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE", "RCLONE_CONFIG"], os.devnull)
    return kept | nowhere | {"no_proxy": "127.0.0.1"}


class Cluster:
    """`keel demo` or `keel-lab up`, and the environment that it gives its command."""

    def __init__(self, *command, stderr=None):
        command = [*command, "--", sys.executable, "-c", TELL]
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr)
        self.process = subprocess.Popen(command, env=clean_environment(), text=True, **pipes)
        self.environment = json.loads(self.process.stdout.readline())

    def stop(self):
        """Returns the cluster's output, if that was piped."""
        return self.process.communicate(timeout=120)[1]


class User:
    """One access key at one gateway."""

    def __init__(self, environment):
        self.environment = environment
        self.url = environment["AWS_ENDPOINT_URL"]
        self.key = (environment["AWS_ACCESS_KEY_ID"], environment["AWS_SECRET_ACCESS_KEY"])

    def boto(self, **config):
        return boto3.client(
            "s3",
            endpoint_url=self.url,
            aws_access_key_id=self.key[0],
            aws_secret_access_key=self.key[1],
            region_name=self.environment["AWS_REGION"],
            verify=self.environment.get("AWS_CA_BUNDLE"),
            config=Config(max_pool_connections=32, **config),
        )

    def run(self, *command, input=None):
        command = [str(word) for word in command]
        done = subprocess.run(command, env=self.environment, input=input, capture_output=True, timeout=300)
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout

    def bytes_received(self):
        """Counted on the open TCP connections of a gateway that `gateway` started."""
        sockets = self.run("ss", "-tinpOH").decode().splitlines()
        own = [line for line in sockets if f"pid={self.environment['GATEWAY_PID']}," in line]
        return sum(int(count) for line in own for count in re.findall(r"bytes_received:(\d+)", line))

    def sign(self, method, path, headers, payload="UNSIGNED-PAYLOAD"):
        """The headers of a request that no SDK would make."""
        auth = S3SigV4Auth(Credentials(*self.key), "s3", "keel")
        auth.payload = lambda _: payload
        request = AWSRequest(method, self.url + path, headers=headers)
        auth.add_auth(request)
        return dict(request.headers)

    def request(self, method, path, headers={}, body=None, payload="UNSIGNED-PAYLOAD"):
        return fetch(method, self.url + path, self.sign(method, path, headers, payload), body)


@contextlib.contextmanager
def gateway(user, *arguments, users=1, **variables):
    """Another gateway with this user's profile. Yields a `User` for each profile that it serves."""
    command = ["keel", "s3", "--json", "--listen", "127.0.0.1:0", *map(str, arguments)]
    with subprocess.Popen(command, env=user.environment, stdout=subprocess.PIPE) as process:
        try:
            variables["GATEWAY_PID"] = str(process.pid)
            told = [json.loads(process.stdout.readline()) for _ in range(users)]
            yield [User(user.environment | it["environment"] | {"KEEL_HOME": it["profile"]} | variables) for it in told]
        finally:
            process.kill()


def fetch(method, url, headers={}, body=None):
    """The status, headers and body of a plain HTTP request."""
    parts = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=120)) as connection:
        connection.request(method, url[url.index("/", len("http://")) :], body, headers)
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()


@contextlib.contextmanager
def refused(code):
    with pytest.raises(ClientError) as caught:
        yield caught
    assert caught.value.response["Error"]["Code"] == code, caught.value


def noise(size, seed=0):
    return random.Random(seed).randbytes(size)


class Bucket:
    """A boto3 client whose calls are all about one bucket."""

    def __init__(self, client, name):
        self.client, self.name = client, name

    def __getattr__(self, operation):
        return lambda **arguments: getattr(self.client, operation)(Bucket=self.name, **arguments)

    def put(self, key, body=b"", **more):
        return self.put_object(Key=key, Body=body, **more)

    def get(self, key, **more):
        return self.get_object(Key=key, **more)["Body"].read()

    def keys(self, **more):
        return [item["Key"] for page in self.pages("list_objects_v2", **more) for item in page.get("Contents", [])]

    def pages(self, operation, size=1000, **more):
        paginator = self.client.get_paginator(operation)
        return list(paginator.paginate(Bucket=self.name, PaginationConfig={"PageSize": size}, **more))

    def versioning(self, status):
        self.put_bucket_versioning(VersioningConfiguration={"Status": status})


def count(bucket, to, writers):
    """Has the writers add one to the object `n` by conditional PUTs, `to` times in all. Returns its value."""

    def increment(_):
        while True:
            seen = bucket.get_object(Key="n")
            try:
                return bucket.put("n", b"%d" % (int(seen["Body"].read()) + 1), IfMatch=seen["ETag"])
            except ClientError as error:
                assert error.response["Error"]["Code"] == "PreconditionFailed"

    bucket.put("n", b"0")
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(increment, range(to)))
    return int(bucket.get("n"))
