"""Amazon's JavaScript SDK and its CRT client, as they come."""

import os
from pathlib import Path

import pytest
import tools
from harness import User

SCRIPTS = Path(__file__).parent / "sdks"


@pytest.mark.parametrize("script", ["copy.cjs", "crt_copy.py"])
def test_an_sdk_copies_files_of_every_size_up_and_down(user, bucket, tmp_path, script):
    installed = Path(os.environ["SDK_TOOLS"])
    program = "node" if script.endswith(".cjs") else installed / "bin/python"
    settings = {"NODE_PATH": str(installed / "node_modules"), "AWS_EC2_METADATA_DISABLED": "true"}
    up, down = tools.write_tree(tmp_path / "up"), tmp_path / "down"
    for name in tools.FILES:
        (down / name).parent.mkdir(parents=True, exist_ok=True)
    User(user.environment | settings).run(program, SCRIPTS / script, bucket.name, up, down, *tools.FILES)
    assert tools.read_tree(down) == tools.FILES
    assert {name: bucket.get_object(Key=name)["Body"].read() for name in tools.FILES} == tools.FILES
