"""The tools that researchers use, over HTTP and over HTTPS."""

import os
import subprocess
from itertools import takewhile

import pytest

import tools


@pytest.mark.parametrize("work", tools.ALL)
def test_a_tool_does_its_work(either_user, bucket, tmp_path, work):
    work(either_user, f"{bucket.name}/work", tmp_path)


def test_the_demo_gives_rclone_a_remote(user):
    assert user.run("rclone", "cat", "keel:demo/hello.txt") == b"Hello from Keel.\n"


def test_rclone_checks_the_hashes_of_what_keel_saved(user, bucket, tmp_path):
    folder = tools.write_tree(tmp_path / "up")
    user.run("keel", "sync", folder, f"keel://{bucket.name}")
    user.run("rclone", "check", folder, f"keel:{bucket.name}")
    for name in ["runs/1/small", "runs/big"]:
        (folder / name).write_bytes(tools.FILES[name][::-1])
    report = subprocess.run(["rclone", "check", folder, f"keel:{bucket.name}"], env=user.environment, capture_output=True)
    assert b"2 differences found" in report.stderr and b"could not be checked" not in report.stderr


def test_what_the_gateway_prints_sets_up_rclone_and_s3cmd(user, bucket, tmp_path):
    command = ["keel", "s3", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, env=user.environment, stdout=subprocess.PIPE, text=True) as gateway:
        try:
            pasted = "".join(takewhile(str.strip, gateway.stdout))
            name = bucket.name + "-2"
            work = f"s3cmd mb s3://{name}; echo hi > a; s3cmd put a s3://{name}; s3cmd ls; rclone cat keel:{name}/a"
            bare = {"PATH": os.environ["PATH"], "HOME": tmp_path, "no_proxy": "127.0.0.1"}
            done = subprocess.run(["bash", "-ec", pasted + work], env=bare, cwd=tmp_path, capture_output=True)
        finally:
            gateway.kill()
    assert done.returncode == 0 and done.stdout.endswith(b"\nhi\n"), done.stderr
