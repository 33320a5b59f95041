"""Sends a call as an SDK does, but through any gateway and with injected faults, and records what came back."""

import contextlib
import http.client
import json
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from botocore.exceptions import BotoCoreError, ClientError
from urllib3.exceptions import HTTPError

from .steps import body, etag_of

ATTEMPTS = 20


class Killed(Exception):
    """The client died with its request under way."""


class Sdk:
    def __init__(self, user, gateways):
        self.gateways, self.calls = gateways, []
        self.client = user.boto(retries={"total_max_attempts": 1}, read_timeout=10)
        self.client.meta.events.register("before-sign.s3", self.address)
        self.client.meta.events.register("before-send.s3", self.number)
        self.client.meta.events.register("before-send.s3", self.die_if_due)
        self.attempt = threading.local()
        self.stragglers = ThreadPoolExecutor(16)

    def address(self, request, **_):
        request.url = urlsplit(request.url)._replace(netloc=urlsplit(self.attempt.gateway.url).netloc).geturl()

    def number(self, request, **_):
        request.headers.update({"amz-sdk-invocation-id": self.attempt.id, "amz-sdk-request": self.attempt.number})

    def die_if_due(self, request, **_):
        if self.attempt.death is None:
            return
        share, delay = self.attempt.death
        data = request.body.read() if hasattr(request.body, "read") else request.body or b""
        url = urlsplit(request.url)
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=10)) as link:
            link.request(request.method, f"{url.path}?{url.query}", data[: int(len(data) * share)], dict(request.headers))
            time.sleep(delay)
        raise Killed

    def send(self, call, number, gateway, death=None):
        """Makes one attempt. Returns the fields of its outcome for the record, or none if the outcome is unknown."""
        vars(self.attempt).update(id=call["id"], number=f"attempt={number}", gateway=gateway, death=death)
        args = call["args"] | ({"Body": body(*call["args"]["Body"])} if "Body" in call["args"] else {})
        try:
            if "page_size" in call:
                pages = self.client.get_paginator(call["op"]).paginate(**args, PaginationConfig={"PageSize": call["page_size"]})
                return {"reply": {"Pages": [plain(page) for page in pages]}}
            return {"reply": plain(getattr(self.client, call["op"])(**args))}
        except ClientError as error:
            about = error.response["ResponseMetadata"]
            if about["HTTPStatusCode"] == 503:
                return {}
            is_marker = about["HTTPHeaders"].get("x-amz-delete-marker") == "true"
            return {"code": error.response["Error"]["Code"], "status": about["HTTPStatusCode"], "is_marker": is_marker}
        except (BotoCoreError, HTTPError, Killed):
            return {}

    def call(self, rng, op, args, mishap=None, attempts=ATTEMPTS, **notes):
        """`mishap` is the fault injected into the first attempt. Returns the reply, if the call succeeded."""
        call = {"op": op, "args": args, "id": str(uuid.uuid4()), "mishap": mishap, "other_replies": [], **notes}
        call["start"], call["attempts"], outcome = time.monotonic(), 0, {}
        if mishap:
            call["attempts"] = 1
            self.suffer(rng, call, mishap)
        while not outcome and mishap != "killed" and call["attempts"] < attempts:
            time.sleep(0.02 * max(0, call["attempts"] - 1))
            call["attempts"] += 1
            outcome = self.send(call, call["attempts"], rng.choice(self.gateways))
        call.update(outcome, end=time.monotonic())
        self.calls.append(call)
        return call.get("reply")

    def suffer(self, rng, call, mishap):
        gateway = rng.choice(self.gateways)

        def send_unheeded(delay):
            time.sleep(delay)
            if (reply := self.send(call, 1, gateway).get("reply")) is not None:
                call["other_replies"].append(reply)

        match mishap:
            case "killed" | "disconnected":
                self.send(call, 1, gateway, death=(rng.choice([0.5, 1, 1, 1]), rng.uniform(0, 0.03)))
            case "answer lost":
                send_unheeded(0)
                time.sleep(rng.uniform(0, 0.2))
            case "racing":
                self.stragglers.submit(send_unheeded, 0)
            case "late":
                self.stragglers.submit(send_unheeded, rng.uniform(0, 1))


def plain(reply):
    """Converts a value for the JSON record, with the MD5 of a body in place of the body."""
    reply = {name: value for name, value in reply.items() if name != "ResponseMetadata"}
    if "Body" in reply:
        reply["Body"] = etag_of(reply["Body"].read())
    return json.loads(json.dumps(reply, default=str))
