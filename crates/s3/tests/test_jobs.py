"""The gateway of `keel run`, which is fresh once."""

import os
import signal

import pytest
from botocore.exceptions import ClientError
from harness import MIB, Bucket, Cluster, User, gateway


def test_only_a_jobs_gateway_reads_at_its_own_site_after_one_fresh_round(tmp_path):
    demo = Cluster("keel", "demo", "--dir", tmp_path / "demo")
    user, data = User(demo.environment), os.urandom(3 * MIB)
    files = tmp_path.glob("demo/servers/*/server.pid")
    abroad = [int(file.read_text()) for file in files if not file.parent.name.startswith("hamburg")]
    user.run("keel", "cp", "--site", "tokyo", "-", "keel://demo/input", input=data)
    job = Cluster("env", f"KEEL_HOME={user.environment['KEEL_HOME']}", "keel", "run")
    try:
        bucket = Bucket(User(job.environment).boto(retries={"total_max_attempts": 1}), "demo")
        assert bucket.get("input") == data
        # A condition is checked against the latest version, whatever the job has read.
        read = bucket.head_object(Key="hello.txt")["ETag"]
        user.run("keel", "cp", "-", "keel://demo/hello.txt", input=b"changed")
        with pytest.raises(ClientError, match="PreconditionFailed"):
            bucket.put("hello.txt", b"lost", IfMatch=read)
        bucket.put("own", b"output")
        assert [bucket.get("own"), bucket.get("hello.txt")] == [b"output", b"changed"]

        with gateway(user, "--timeout", "5") as (lone,):
            assert lone.request("GET", "/demo/own")[0] == 200
            for server in abroad:
                os.kill(server, signal.SIGSTOP)
            assert lone.request("GET", "/demo/own")[0] == 503
        bucket.head_bucket()
        assert bucket.get_object(Key="input", Range="bytes=70000-70009")["Body"].read() == data[70000:70010]
        first = bucket.list_objects_v2(MaxKeys=2)
        rest = bucket.list_objects_v2(ContinuationToken=first["NextContinuationToken"])
        assert [it["Key"] for it in first["Contents"] + rest["Contents"]] == ["hello.txt", "input", "own"]
    finally:
        for server in abroad:
            os.kill(server, signal.SIGCONT)
        job.stop()
        demo.stop()
