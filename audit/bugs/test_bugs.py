"""Runs the script of each open bug, as a test that is expected to fail. README.md beside this file has the rules."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

LIMIT_SECONDS = 420
# In namespaces of its own, a script can leave no process and no mount behind. The shell reaps its orphans.
# It needs its own network too, since the lab picks its addresses by its process's id.
NAMESPACES = ["unshare", "--pid", "--kill-child", "--mount-proc", "--net", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
# An exception in Python, or a cluster that does not start, gives exit code 1 too.
MISHAP = re.compile(r"^Traceback \(most recent|^keel-lab: |^keel: cannot enrol the demo", re.M)


class BugShows(Exception):
    pass


class Script:
    def __init__(self, path):
        self.path, self.bug = path, path.stem.split("-")[0]
        line = re.search(r"^# marks: ((?:strict|timing)(?: slow| long| alone)*)(?:; needs: (.+))?$", path.read_text(), re.M)
        assert line, f"{path.name} has no line of marks: see audit/bugs/README.md"
        self.marks = line[1].split()
        self.limit = LIMIT_SECONDS * (3 if "long" in self.marks else 1)
        self.lacks = [need for need in (line[2] or "").split() if not is_there(need)]

    def as_test(self):
        expected = pytest.mark.xfail(raises=BugShows, strict="strict" in self.marks, reason=f"known issue {self.bug}")
        not_run = pytest.mark.skipif(bool(self.lacks), reason=f"{self.path.name} was not run: it needs {', '.join(self.lacks)}")
        return pytest.param(self, id=self.path.stem, marks=[expected, not_run])

    def run(self, wrapper):
        """Returns the exit code, the seconds that it took, and the output."""
        with tempfile.TemporaryDirectory(prefix="keel-bug-", ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile() as log:
            os.chmod(folder, 0o755)  # Some scripts play several users.
            environment = {name: value for name, value in os.environ.items() if not name.startswith(("KEEL_", "AWS_"))}
            environment |= {"TMPDIR": folder, "PYTHONDONTWRITEBYTECODE": "1", "AWS_EC2_METADATA_DISABLED": "true"}
            environment |= {"KEEL_REPO": str(self.path.parents[2]), "KEEL_EARLIER": os.environ.get("KEEL_EARLIER", "")}
            # `timeout` ends the script even if this process is killed.
            command, began = [*wrapper, "timeout", "-k", "10", str(self.limit), self.path], time.monotonic()
            process = subprocess.Popen(command, cwd=folder, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            # Until it is reaped, no stranger can get its id, which is also its group's.
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            code = process.wait()
            log.seek(0)
            return code, time.monotonic() - began, log.read().decode(errors="replace")


def is_there(need):
    if need == "root":
        return os.geteuid() == 0
    if need.startswith("$"):
        return need[1:] in os.environ
    return os.path.exists(need) if need.startswith("/") else shutil.which(need) is not None


def chosen_scripts():
    """Those of the bugs that $KEEL_BUGS names, or else all, in the order in which they start."""
    scripts = [Script(path) for path in sorted(Path(__file__).resolve().parent.glob("[A-Z]*[0-9]*"))]
    bugs = set(os.environ.get("KEEL_BUGS", "").split())
    unknown = bugs - {script.bug for script in scripts}
    assert not unknown, f"audit/bugs has no script for {', '.join(sorted(unknown))}"
    scripts = [script for script in scripts if script.bug in bugs or not bugs]
    return sorted(scripts, key=lambda script: ("alone" in script.marks, "slow" not in script.marks, "strict" in script.marks))


SCRIPTS = chosen_scripts()


@pytest.fixture(scope="session")
def result_of():
    """Starts the scripts, which mostly wait, one for each core. Gives a function that waits for one's result."""
    can_isolate = is_there("unshare") and subprocess.run([*NAMESPACES, "true"], stderr=subprocess.DEVNULL).returncode == 0
    wrapper = NAMESPACES if can_isolate else []
    pool = ThreadPoolExecutor(int(os.environ.get("KEEL_BUGS_JOBS", len(os.sched_getaffinity(0)))))
    started = {script: pool.submit(script.run, wrapper) for script in SCRIPTS if not script.lacks and "alone" not in script.marks}

    def result(script):
        if script in started:
            return started[script].result()
        wait(started.values())
        return script.run(wrapper)

    yield result
    pool.shutdown(cancel_futures=True)


@pytest.mark.parametrize("script", [script.as_test() for script in SCRIPTS])
def test_the_bug_is_gone(script, result_of):
    code, seconds, output = result_of(script)
    print(f"{script.path.name} exited with {code} after {seconds:.0f} s:\n{output}")
    if code == 1 and not MISHAP.search(output):
        raise BugShows
    if code != 0:
        why = "ran out of time" if seconds >= script.limit else f"exited with {code}"
        pytest.skip(f"{script.path.name} COULD NOT TELL. It {why}, and its output ends:\n" + "\n".join(output.splitlines()[-5:]))
