"""Drives `keel s3` with boto3, on the same files as the `keel` command, and records what was sent and what came back.

The buckets have versioning enabled, so that every answer names Keel's version. The SDK retries as it likes,
and each call must still apply at most once.
"""

import json
import os
import socket
import subprocess
import threading
import time

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from urllib3.exceptions import HTTPError

from record import PATHS, SIZES, digest, now_us

PART = 5 << 20
ATTEMPTS = 5
RESTART_S = 1  # The longest that a call's last attempt waits for a gateway that the storm is starting again.
ACTS = ["put"] * 3 + ["race"] * 3 + ["get"] * 4 + ["lost reply", "copy", "delete"]


class Gateway:
    """A `keel s3` of one profile, which keeps its port when it is killed and started again."""

    def __init__(self, profile, stale=None):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = "{}:{}".format(*probe.getsockname())
        self.command = ["keel", "--json", "s3", "--listen", address, *(["--max-stale", str(stale)] if stale else [])]
        self.profile, self.stale, self.call = profile, stale, threading.local()
        self.serving = threading.Event()
        self.start()
        config = Config(retries={"mode": "standard", "total_max_attempts": ATTEMPTS}, s3={"addressing_style": "path"})
        self.s3 = boto3.Session().client(
            "s3",
            endpoint_url=self.environment["AWS_ENDPOINT_URL"],
            aws_access_key_id=self.environment["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=self.environment["AWS_SECRET_ACCESS_KEY"],
            region_name=self.environment["AWS_REGION"],
            config=config,
        )
        self.s3.meta.events.register_first("needs-retry.s3", self.after_attempt)

    def start(self):
        environment = {**os.environ, "KEEL_HOME": str(self.profile)}
        self.process = subprocess.Popen(self.command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.environment = json.loads(self.process.stdout.readline())["environment"]
        self.serving.set()

    def kill(self):
        self.serving.clear()
        self.process.kill()
        self.process.communicate()

    def restart(self):
        self.kill()
        self.start()

    def alternate_with(self, other):
        """Every second attempt of a call then goes through the other gateway, which must be of the same profile."""

        def redirect(request, **_):
            if request.context["retries"]["attempt"] % 2 == 0:
                request.url = request.url.replace(self.environment["AWS_ENDPOINT_URL"], other.environment["AWS_ENDPOINT_URL"])

        self.s3.meta.events.register("before-sign.s3", redirect)

    def after_attempt(self, attempts, caught_exception, **_):
        """To lose a reply, it has the SDK try again after a pause, in which others may write.

        The SDK's own pauses add up to 0.75 s at most, so it could spend all its attempts on one restart. Only the last
        attempt therefore waits for the gateway. The earlier retries must not, so that they race the request that is in flight.
        """
        if caught_exception and attempts == ATTEMPTS - 1:
            self.serving.wait(RESTART_S)
        self.call.attempts = attempts
        return 0.5 if attempts == 1 and getattr(self.call, "loses_reply", False) else None


class Client:
    """Each method makes one call, and adds its line to the user's history."""

    def __init__(self, user, gateway):
        self.user, self.gateway, self.s3 = user, gateway, gateway.s3

    def call(self, op, file, method, **arguments):
        """Gives the line, the HTTP status, which is None if nothing came, and the response."""
        line = {**self.user.begin(op, file, "boto3"), "start_us": now_us()}
        try:
            response = method(Bucket=file[0], Key=file[1], **arguments)
            if "Body" in response:
                response["Body"] = response["Body"].read()
        except ClientError as error:
            response, line["error"] = error.response, str(error)
        except (BotoCoreError, HTTPError) as error:
            response, line["error"] = {"ResponseMetadata": {}}, str(error)
        status = response["ResponseMetadata"].get("HTTPStatusCode")
        line.update(end_us=now_us(), status=status, attempts=self.gateway.call.attempts)
        return line, status, response

    def write(self, op, file, method, about, **arguments):
        line, status, response = self.call(op, file, method, **arguments)
        line.update(about, outcome="unknown")
        if status in (200, 204):
            line.update(outcome="ok", version=int(response["VersionId"]))
        elif status in (404, 409, 412) and op == "save_if":
            line.update(outcome="conflict", version=None)
        elif status not in (None, 503):
            line["wrong"] = f"a write ended with {status}"
        self.user.history.add(line)
        return line

    def put(self, file, content):
        return self.write("save", file, self.s3.put_object, described(content), Body=content)

    def put_if(self, file, content, seen):
        """`seen` is the line of a read."""
        exists = seen["outcome"] == "ok"
        about = {**described(content), "after": seen["version"], "if_content": [seen["hash"], seen["size"]] if exists else None}
        condition = {"IfMatch": seen["etag"]} if exists else {"IfNoneMatch": "*"}
        self.write("save_if", file, self.s3.put_object, about, Body=content, **condition)

    def put_in_parts(self, file, content):
        where = {"Bucket": file[0], "Key": file[1]}
        try:
            upload = self.s3.create_multipart_upload(**where)["UploadId"]
            parts = []
            for number, first in enumerate(range(0, len(content), PART), 1):
                sent = self.s3.upload_part(**where, UploadId=upload, PartNumber=number, Body=content[first : first + PART])
                parts.append({"PartNumber": number, "ETag": sent["ETag"]})
        except (BotoCoreError, ClientError):
            return  # A version that came of this would be a forgery.
        about = {**described(content), "parts": len(parts)}
        self.write("save", file, self.s3.complete_multipart_upload, about, UploadId=upload, MultipartUpload={"Parts": parts})

    def copy(self, seen, path):
        source = {"Bucket": seen["project"], "Key": seen["path"], "VersionId": str(seen["version"])}
        about = {"size": seen["size"], "hash": seen["hash"], "copied": True}
        self.write("save", (seen["project"], path), self.s3.copy_object, about, CopySource=source)

    def delete(self, file):
        self.write("delete", file, self.s3.delete_object, {})

    def get(self, file):
        stale = self.gateway.stale
        line, status, response = self.call("read" if stale else "fresh_read", file, self.s3.get_object)
        line.update(outcome="failed", fresh=not stale, max_stale_s=stale)
        if status == 200:
            line.update(described(response["Body"]), outcome="ok", version=int(response["VersionId"]), etag=response["ETag"])
        elif status == 404:
            line.update(outcome="absent", version=int(response["ResponseMetadata"]["HTTPHeaders"].get("x-amz-version-id", 0)))
        self.user.history.add(line)
        return line

    def get_range(self, file, version, content, first, last):
        pick = {"VersionId": str(version), "Range": f"bytes={first}-{last}"}
        line, status, response = self.call("read_range", file, self.s3.get_object, **pick)
        line.update(asked=version, outcome="failed", fresh=False)
        if status == 206:
            line.update(outcome="ok", version=int(response["VersionId"]), hash=digest(response["Body"]))
            line["sent"] = digest(content[first : last + 1])
        elif status == 404:
            line.update(outcome="absent", version=0)
        self.user.history.add(line)


def described(content):
    return {"size": len(content), "hash": digest(content)}


def work(client, buckets, rng, until):
    while time.monotonic() < until:
        file, content = (rng.choice(buckets), rng.choice(PATHS)), rng.randbytes(rng.choice(SIZES))
        act = "parts" if rng.random() < 0.02 else rng.choice(ACTS)
        seen = client.get(file) if act in ("race", "get", "copy") else {}
        client.gateway.call.loses_reply = act == "lost reply" or rng.random() < 0.1
        if act in ("put", "lost reply"):
            saved = client.put(file, content)
            client.gateway.call.loses_reply = False
            if saved["outcome"] == "ok" and content:
                first = rng.randrange(len(content))
                client.get_range(file, saved["version"], content, first, rng.randrange(first, len(content)))
        elif act == "race" and seen["outcome"] != "failed":
            client.put_if(file, content, seen)
        elif act == "copy" and seen["outcome"] == "ok":
            client.copy(seen, rng.choice(PATHS))
        elif act == "parts":
            client.put_in_parts(file, rng.randbytes(PART + len(content) + 1))
        elif act == "delete":
            client.delete(file)
        client.gateway.call.loses_reply = False
        time.sleep(rng.uniform(0, 0.4))


def take_turns(client, buckets, rng, until):
    """A gateway and commands share one profile, so each must show all that the other, or an earlier gateway, has."""
    user, gateway = client.user, client.gateway
    writers, readers = [client.put, client.put, user.update], [client.get, lambda file: user.read(file, gateway.stale)]
    while time.monotonic() < until:
        file = rng.choice(buckets), rng.choice(PATHS)
        rng.choice(writers)(file, rng.randbytes(40))
        if rng.random() < 0.6:
            gateway.restart()
        for read in rng.sample(readers, 2):
            read(file)


def relay(client, buckets, rng, until):
    """Each gateway saves once, and the next reads that back."""
    while time.monotonic() < until:
        file = rng.choice(buckets), rng.choice(PATHS[:2])
        client.put(file, rng.randbytes(40))
        client.gateway.restart()
        client.get(file)


def harass(gateway, rng, until):
    while time.monotonic() + (pause := rng.uniform(5, 15)) < until:
        time.sleep(pause)
        gateway.restart()
