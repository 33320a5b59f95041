"""The tutorial's commands work when pasted. The test is here because one of its steps needs boto3."""

import re
import subprocess
from pathlib import Path

from harness import clean_environment

TUTORIAL = Path(__file__).parents[3] / "docs/start/tutorial.md"


def test_the_tutorial_works_when_pasted(tmp_path):
    script = "".join(re.findall(r"^```sh\n(.*?)^```", TUTORIAL.read_text(), re.DOTALL | re.MULTILINE))
    command = ["keel", "demo", "--", "bash", "-e", "-o", "pipefail", "-c", script]
    environment = clean_environment() | {"TMPDIR": str(tmp_path)}
    done = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "sync ended with code 4" in done.stdout and "50 colonies" in done.stdout
