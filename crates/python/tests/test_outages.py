"""What works, and what is said, while servers are paused."""

import contextlib
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

import fsspec
import keel
import pytest
from harness import Demo


@pytest.fixture
def demo(tmp_path):
    demo = Demo("--dir", tmp_path / "demo")

    @contextlib.contextmanager
    def cut_off():
        """Pauses every server that is not at the user's site."""
        files = tmp_path.glob("demo/servers/*/server.pid")
        servers = [int(file.read_text()) for file in files if not file.parent.name.startswith("hamburg")]
        try:
            yield [os.kill(server, signal.SIGSTOP) for server in servers]
        finally:
            [os.kill(server, signal.SIGCONT) for server in servers]

    demo.cut_off = cut_off
    yield demo
    demo.stop()


def test_an_outage_is_not_taken_for_a_missing_file_and_a_ticket_finds_the_outcome(demo):
    patient = keel.Keel(profile=demo.profile).project("demo")
    fs = fsspec.filesystem("keel", profile=demo.profile, timeout=0.5)
    with demo.cut_off():
        for ask in [fs.exists, fs.isfile, fs.isdir, fs.find, lambda path: list(fs.walk(path))]:
            with pytest.raises(keel.Unavailable):
                ask("demo/hello.txt")
        caches = [fsspec.filesystem(kind, fs=fs) for kind in ["simplecache", "filecache"]]
        for ask in [ask for cache in caches for ask in [cache.exists, cache.isfile, cache.isdir]]:
            with pytest.raises(keel.Unavailable):
                ask("demo/hello.txt")
        for mapper in [fs.get_mapper("demo"), fsspec.get_mapper("keel://demo", **fs.storage_options)]:
            for change in [mapper.clear, partial(mapper.getitems, ["hello.txt"], on_error="omit")]:
                with pytest.raises(keel.Unavailable):
                    change()
    hasty = keel.Keel(profile=demo.profile, timeout=5).project("demo")
    patient.write("warm", b"")
    hasty.write("warm", b"")
    with demo.cut_off(), pytest.raises(keel.OutcomeUnknown) as unknown:
        hasty.write("late", b"once")
    while True:
        with contextlib.suppress(keel.OutcomeUnknown):
            saved = patient.outcome("late", unknown.value.ticket)
            break
    assert [it.version.number for it in patient.list() if it.path == "late"] == ([saved.version] if saved else [])


@pytest.mark.parametrize("through", ["", "simplecache::", "create"])
def test_a_program_gets_a_file_only_once_the_ring_has_said_what_it_replaces(demo, through):
    project = keel.Keel(profile=demo.profile, timeout=3600).project("demo")
    fs, path = fsspec.url_to_fs(through.removesuffix("create") + "keel://demo/a", keel={"profile": demo.profile})
    begin = partial(project.create, "a") if through == "create" else partial(fs.open, path, "wb")
    begin().discard()
    with ThreadPoolExecutor(1) as pool:
        with demo.cut_off():
            opened = pool.submit(begin)
            assert not wait([opened], timeout=1).done
        opened.result().discard()


def test_a_file_that_was_opened_in_an_outage_is_saved_only_if_it_is_closed(demo):
    program = """
import keel, sys
project = keel.Keel(timeout=5).project("demo")
project.stat("hello.txt")
print(flush=True), input()
closed, dropped = project.create("closed"), project.create("dropped")
print(flush=True), input()
closed.close()
"""
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    environment = os.environ | {"KEEL_HOME": demo.profile}
    with subprocess.Popen([sys.executable, "-c", program], env=environment, **pipes) as writer:
        writer.stdout.readline()
        with demo.cut_off():
            print(file=writer.stdin, flush=True), writer.stdout.readline()
        project = keel.Keel(profile=demo.profile).project("demo")
        project.write("dropped", b"hers")
        errors = writer.communicate("\n", timeout=120)[1]
    assert (writer.returncode, "could not read which version" in errors) == (1, True), errors
    assert (project.read("closed"), project.read("dropped")) == (b"", b"hers")


def test_a_waiting_call_releases_the_gil_and_ends_at_ctrl_c(demo):
    program = """
import keel, os, signal, sys, threading
project = keel.Keel(timeout=3600).project("demo")
print(flush=True), input()
# From now on another thread runs only if this one gives up the GIL.
sys.setswitchinterval(3600)
signal.signal(signal.SIGINT, signal.default_int_handler)
threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
try:
    project.read("hello.txt")
except KeyboardInterrupt:
    print("interrupted")
"""
    assert while_cut_off(demo, sys.executable, "-c", program) == "interrupted\n"


def test_only_a_job_reads_at_its_own_site_after_one_fresh_round(demo):
    keel.Keel(profile=demo.profile, site="tokyo").project("demo").write("input", b"from Tokyo")
    program = """
import fsspec, keel
fs = fsspec.filesystem("keel", timeout=5)
fs.cat("demo/hello.txt")
print(flush=True), input()
try:
    print(fs.cat("demo/input"), fs.ls("demo", detail=False), fs.exists("demo/absent"))
except keel.Unavailable:
    print("unavailable")
"""
    answers = "b'from Tokyo' ['demo/hello.txt', 'demo/input'] False\n"
    assert while_cut_off(demo, "keel", "run", "--", sys.executable, "-c", program) == answers
    assert while_cut_off(demo, sys.executable, "-c", program) == "unavailable\n"


def while_cut_off(demo, *command):
    """Runs a program until it prints a line, then cuts its site off, and returns the rest of its output."""
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with subprocess.Popen(command, env=os.environ | {"KEEL_HOME": demo.profile}, **pipes) as program:
        try:
            program.stdout.readline()
            with demo.cut_off():
                return program.communicate("\n", timeout=120)[0]
        finally:
            program.kill()
