"""One `keel demo` serves most tests, and each has a project of its own."""

import os
import secrets

import fsspec
import keel
import pytest
from harness import Demo, run


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        for name in [name for name in os.environ if name.startswith("KEEL_")]:
            del os.environ[name]
        demo = Demo()
        config.add_cleanup(demo.stop)
        os.environ.update({name: it for name, it in demo.environment.items() if name.startswith(("KEEL_", "AWS_"))})


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Each worker begins with an equal slice of the tests. A long one goes near the head of a slice of its own."""
    workers = getattr(config, "workerinput", {}).get("workercount", 1)
    long = [item for item in items if item.get_closest_marker("long")]
    slice_length = len(items) // workers
    items[:] = [item for item in items if item not in long]
    for nth, item in enumerate(long):
        items.insert(nth * slice_length + nth, item)


@pytest.fixture
def name():
    name = "test-" + secrets.token_hex(6)
    run("keel", "project", "create", name)
    return name


@pytest.fixture
def project(name):
    return keel.Keel().project(name)


@pytest.fixture
def fs():
    return fsspec.filesystem("keel")
