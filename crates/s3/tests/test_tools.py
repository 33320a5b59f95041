"""The tools that researchers use, over HTTP and over HTTPS."""

import pytest

import tools


@pytest.mark.parametrize("work", tools.ALL)
def test_a_tool_does_its_work(either_user, bucket, tmp_path, work):
    work(either_user, f"{bucket.name}/work", tmp_path)


def test_the_demo_gives_rclone_a_remote(user):
    assert user.run("rclone", "cat", "keel:demo/hello.txt") == b"Hello from Keel.\n"
