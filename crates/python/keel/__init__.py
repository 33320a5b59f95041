"""Saves and reads files in Keel, and verifies every answer.

    project = keel.Keel().project("demo")
    saved = project.write("notes.txt", b"hello", if_absent=True)
    assert project.read("notes.txt", version=saved.version) == b"hello"

It acts for the user whose profile `keel login` made. Tools that use fsspec open `keel://demo/notes.txt` with no import.
"""

from ._errors import (
    Conflict,
    CrossesRings,
    Denied,
    Error,
    Incomplete,
    Invalid,
    Local,
    NoLongerKept,
    NotFound,
    OutcomeUnknown,
    Quota,
    ReadOnly,
    Unavailable,
    Unverified,
)
from ._native import VERSION
from ._project import Keel, Project
from ._reader import Reader
from ._values import Entry, Saved, Version
from ._writer import Writer

__version__ = VERSION

__all__ = [
    "Conflict",
    "CrossesRings",
    "Denied",
    "Entry",
    "Error",
    "Incomplete",
    "Invalid",
    "Keel",
    "Local",
    "NoLongerKept",
    "NotFound",
    "OutcomeUnknown",
    "Project",
    "Quota",
    "ReadOnly",
    "Reader",
    "Saved",
    "Unavailable",
    "Unverified",
    "Version",
    "Writer",
]
