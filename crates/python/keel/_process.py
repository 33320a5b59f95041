"""Surviving `fork` and pickling.

A forked child has the compiled half's globals, and none of the threads that they describe: its locks may be held, and
its queues point into stacks that are gone. So the child never runs that copy. It loads one of its own, in which every
global is new, and opens again whatever it goes on to use. journal/python.md has the other options.
"""

import ctypes
import importlib.machinery
import importlib.util
import mmap
import os
from collections.abc import Callable
from types import ModuleType
from typing import Generic, TypeVar

from . import _native

T = TypeVar("T")

# How many forks lie between the import and this process. Unlike a process's id, it differs from every ancestor's.
_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


os.register_at_fork(after_in_child=_count_fork)


class PerProcess(Generic[T]):
    """A value that each process makes when it first needs it. A pickle holds only the way to make it."""

    def __init__(self, make: Callable[[], T], made: T | None = None) -> None:
        self._make = make
        self._values = {} if made is None else {_forks: made}

    def get(self) -> T:
        # There is no lock, which a fork could leave held. Of two threads that race, both get the first value.
        value = self._values.get(_forks)
        return self._values.setdefault(_forks, self._make()) if value is None else value

    def __reduce__(self) -> tuple[object, ...]:
        return PerProcess, (self._make,)


# By the time of a fork, the package may have been removed or upgraded.
with open(_native.__file__, "rb") as _file:
    _library = mmap.mmap(_file.fileno(), 0, access=mmap.ACCESS_READ)


def file_in_memory(name: str) -> int:
    """`os.memfd_create`, which conda's builds of Python lack."""
    closes_on_exec = 1
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), closes_on_exec)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def _load_copy() -> ModuleType:
    with open(file_in_memory("keel"), "wb") as copy:
        copy.write(_library)
        copy.flush()
        # The loader gives back the library that it has if it knows the path, and an ancestor may have used this number.
        path = f"/proc/self/fd/{'./' * _forks}{copy.fileno()}"
        loader = importlib.machinery.ExtensionFileLoader(_native.__name__, path)
        module = importlib.util.module_from_spec(importlib.machinery.ModuleSpec(loader.name, loader, origin=path))
        loader.exec_module(module)
        return module


# The compiled half that this process may run.
native: PerProcess[ModuleType] = PerProcess(_load_copy, _native)
