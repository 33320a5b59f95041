"""Real clusters, and the `keel` command."""

import json
import subprocess
import sys

MIB = 1024 * 1024

# A command that prints its environment, and runs until its input closes.
TELL = "import json, os, sys; print(json.dumps(dict(os.environ)), flush=True); sys.stdin.read()"


class Demo:
    def __init__(self, *options):
        command = ["keel", "demo", *options, "--", sys.executable, "-c", TELL]
        self.process = subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.environment = json.loads(self.process.stdout.readline())
        self.profile = self.environment["KEEL_HOME"]

    def stop(self):
        self.process.communicate(timeout=120)


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, timeout=300, **options)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()
    return done.stdout


def pipe_by_any_name(fs, files):
    """Saves files even if one then shares its name with a folder, as S3 may."""
    parts = [path.split("/")[1:] for path in files]
    with fs.keel._one_call(["/".join(path[:end]) for path in parts for end in range(1, len(path) + 1)]):
        for path, data in files.items():
            name, _, inside = path.partition("/")
            fs.keel.project(name).write(inside, data)
