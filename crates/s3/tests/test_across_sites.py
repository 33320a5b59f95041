"""The lab's cluster, with its delays between sites, and with liars."""

import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError

import tools
from harness import MIB, Bucket, Cluster, User, gateway, noise
from test_multipart import Upload

LAB = ["keel-lab", "up", "--site", "tokyo"]


def race(writers, key, **condition):
    """The bodies of those whose write succeeded."""
    start = threading.Barrier(len(writers))

    def write(number):
        body = f"{number} {condition}".encode()
        start.wait()
        try:
            writers[number].put(key, body, **condition)
            return body
        except ClientError as error:
            assert error.response["Error"]["Code"] == "PreconditionFailed"

    with ThreadPoolExecutor(len(writers)) as pool:
        return [body for body in pool.map(write, range(len(writers))) if body]


def test_of_writers_at_two_sites_exactly_one_wins():
    lab = Cluster(*LAB)
    try:
        user = User(lab.environment)
        # The project's home is at neither site, so both have a chance.
        user.run("keel", "project", "create", "race", "--home", "boston")
        with gateway(user, "--site", "hamburg") as (afar,):
            writers = [Bucket(site.boto(), "race") for site in [user, afar]] * 2
            for key in "abc":
                condition = dict(IfNoneMatch="*")
                for _ in range(2):
                    (winner,) = race(writers, key, **condition)
                    assert writers[0].get(key) == writers[1].get(key) == winner
                    condition = dict(IfMatch=writers[0].head_object(Key=key)["ETag"])
    finally:
        lab.stop()


def test_tools_get_the_right_bytes_when_every_secondary_lies(tmp_path):
    fault = 'fault=[{at_s=0,do="lie",target={role="secondary",count=16}}]'
    lab = Cluster(*LAB, "--set", "cluster.secondaries_per_site=2", "--set", fault, stderr=subprocess.PIPE)
    try:
        user = User(lab.environment)
        with ThreadPoolExecutor(len(tools.ALL)) as pool:
            list(pool.map(lambda work: work(user, f"demo/{work.__name__}", tmp_path / work.__name__), tools.ALL))
    finally:
        said = lab.stop()
    liars, lies = re.search(r"lie by (.*) acted (\d+) times", said).groups()
    assert len(liars.split(", ")) == 16 and int(lies) > 0


def test_versioning_holds_across_a_split_when_the_secondaries_replay():
    """The project's first ring decides the state of versioning, and the objects here are in both its rings."""
    fault = 'fault=[{at_s=0,do="replay_old",target={role="secondary",count=16}}]'
    lab = Cluster(*LAB, "--set", fault)
    try:
        user = User(lab.environment)
        key = user.environment["KEEL_HOME"] + "/administrator.key"
        user.run("keel", "admin", "split", "--at", "demo/m", "--key", key, "--yes")
        bucket = Bucket(user.boto(), "demo")
        for name in "za":
            bucket.put(name, b"unversioned")
        with gateway(user, "--site", "hamburg") as (afar,):
            Bucket(afar.boto(), "demo").versioning("Enabled")
        ids = {name: bucket.put(name, b"versioned").get("VersionId") for name in "az"}
        assert ids == {"a": "2", "z": "2"}
        for name in "az":
            bucket.delete_object(Key=name, VersionId="null")
        listed = [it for page in bucket.pages("list_object_versions", 1) for it in page.get("Versions", [])]
        assert [(it["Key"], it["VersionId"]) for it in listed] == list(ids.items())
        assert [bucket.get(name) for name in "az"] == [b"versioned"] * 2
    finally:
        lab.stop()


def test_uploads_outlive_a_split_and_completing_one_downloads_nothing():
    demo = Cluster("keel", "demo")
    try:
        user = User(demo.environment)
        with gateway(user) as (front,):
            bucket, body = Bucket(front.boto(), "demo"), noise(20 * MIB)
            uploads = [Upload(bucket, key).add(body) for key in "az"]
            user.run("keel", "admin", "split", "--at", "demo/m", "--yes")
            uploads += [Upload(bucket, key).add(body) for key in "by"]
            pages = bucket.pages("list_multipart_uploads", 1)
            assert [it["Key"] for page in pages for it in page.get("Uploads", [])] == list("abyz")
            before = front.bytes_received()
            for upload in uploads:
                upload.complete()
            assert front.bytes_received() - before < 5 * MIB
            assert [bucket.get(key) == body for key in "abyz"] == [True] * 4
            assert front.bytes_received() - before > 20 * MIB
    finally:
        demo.stop()


def test_gateways_and_commands_of_one_profile_never_show_less_than_each_other():
    replaying = '{ at_s = 1, do = "replay_old", target = { role = "secondary", count = 16 } }'
    lab = Cluster("keel-lab", "up", "--site", "hamburg", "--set", f"fault = [{replaying}]")
    try:
        user, stale = User(lab.environment), ["--max-stale", "30"]
        cat = ["keel", *stale, "cat", "keel://demo/a"]
        with gateway(user, *stale) as (front,):
            bucket = Bucket(front.boto(), "demo")
            for body in (b"by the gateway %d" % number for number in range(20)):
                bucket.put("a", body)
                assert user.run(*cat) == body
            for body in (b"by a command %d" % number for number in range(20)):
                user.run("keel", "cp", "-", "keel://demo/a", input=body)
                assert bucket.get("a") == body
    finally:
        lab.stop()
