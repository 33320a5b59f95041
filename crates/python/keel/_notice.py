"""Fails a worker's parent for an unsaved file, though the parent runs none of this package.

A marker is an empty temporary file, which the worker deletes if it saves after all. Its notice goes in front of a
pickle that the worker sends anyway. Loading that has the parent look for the marker at its exit, after its workers
have ended. Until then it imports nothing, since a pool loads results in one thread while another may fork.
"""

import multiprocessing
import pickle
import pickletools
from typing import Any

_ON_ARRIVAL = """
import multiprocessing.util as util, os
if os.getpid() == parent and marker not in (known := vars(util).setdefault("_keels_markers", set())):
    known.add(marker)
    util.Finalize(None, exec, (at_exit, {"marker": marker}), exitpriority=-1)
"""

_AT_EXIT = """
import os
if os.path.exists(marker):
    os.unlink(marker)
    import keel._unsaved
    keel._unsaved.count(1)
"""


class _Notice:
    def __init__(self, marker: str) -> None:
        self._marker = marker

    def __reduce__(self) -> tuple[Any, ...]:
        parent = multiprocessing.parent_process()
        return exec, (_ON_ARRIVAL, {"parent": parent and parent.pid, "marker": self._marker, "at_exit": _AT_EXIT})


def of(marker: str) -> bytes:
    """It leaves the loader's stack and memo as they were, so the pickle that follows gives the same object."""
    whole = pickletools.optimize(pickle.dumps(_Notice(marker), protocol=0, fix_imports=False))
    return whole.removesuffix(pickle.STOP) + pickle.POP
