"""`fs.transaction`: files that are saved at its end, one after another, unless it has failed."""

from __future__ import annotations

import contextlib
import os
import threading
import warnings
import weakref
from contextvars import ContextVar
from typing import Any

import fsspec.transaction

from . import _changes, _unsaved
from ._layers import Compressed
from ._writer import Writer

# The transactions that this thread or task has begun, or that were open where its context was copied.
_begun: ContextVar[tuple[Transaction, ...]] = ContextVar("begun", default=())


class Transaction(fsspec.transaction.Transaction):  # type: ignore[misc]
    """It holds every thread's files. Nothing tells whether one from outside its context was written for it."""

    fs: Any

    def __init__(self, fs: Any) -> None:
        super().__init__(fs)
        self._note_owner()

    def start(self) -> None:
        super().start()
        self._note_owner()

    def _note_owner(self) -> None:
        self.process = os.getpid()
        _begun.set((*(it for it in _begun.get() if it.fs is not None and it is not self), self))

    def complete(self, commit: bool = True) -> None:
        self.fs._intrans, self.fs._transaction = False, None
        files, self.fs = list(self.files), None
        self.files.clear()
        if commit:
            files = [file for file in files if self in file.transactions or not file.leave_to_its_writer()]
        with contextlib.ExitStack() as finally_, _changes.as_one_call():
            for file in files:
                finally_.callback(file.discard if self in file.transactions else file.discard_aloud)
            for file in files if commit else []:
                if file.has_failed():
                    raise ValueError(
                        f"the transaction saved nothing, since {file.address!r} failed or was never closed"
                    )
            for file in files if commit else []:
                file.commit()
                _changes.note(file.address)


class Deferred:
    """A file of a transaction. It does not keep an open file alive, since one that the program drops may be a part."""

    def __init__(self, file: Writer | Compressed, writer: Writer) -> None:
        self._file, self.writer, self._closed = weakref.ref(file), weakref.ref(writer), writer._once_closed
        self.address, self.transactions = writer._address, _begun.get()
        # Arrow and DuckDB open files in threads that Python has not started.
        pythons = (it.ident for it in threading.enumerate() if not it.name.startswith("Dummy-"))
        self._is_a_librarys = threading.get_ident() not in pythons

    def has_failed(self) -> bool:
        return (writer := self.writer()) is None or writer._opened is None and writer.saved is None

    def commit(self) -> None:
        if (outermost := self._file() or self.writer()) is not None:
            outermost.commit()

    def discard(self) -> None:
        if (outermost := self._file() or self.writer()) is not None:
            outermost.discard()

    def leave_to_its_writer(self) -> bool:
        """Another thread may be in the middle of a file that is still open. It is then saved when it is closed."""
        if (writer := self.writer()) is None or writer._process != os.getpid():
            return False
        with writer._turn():
            writer.autocommit = not writer.closed and not self.has_failed()
            return writer.autocommit

    def discard_aloud(self) -> None:
        """Its thread may know nothing of the transaction, and take it for saved."""
        writer = self.writer()
        is_lost = writer is not None and writer._opened is not None and writer._process == os.getpid()
        if writer is not None and is_lost and not self._is_a_librarys:
            _unsaved.note_dropped(self.address, writer._task)
        self.discard()
        if is_lost:
            why = "another thread's transaction, which held it back, has failed"
            warnings.warn(f"{self.address!r} was not saved, since {why}", RuntimeWarning, stacklevel=5)
