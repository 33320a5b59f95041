"""`fs.transaction`: files that are saved at its end, one after another, unless it has failed."""

from __future__ import annotations

import contextlib
import os
import weakref
from collections import deque
from contextvars import ContextVar
from typing import Any

import fsspec.transaction

from . import _changes
from ._layers import Compressed
from ._writer import Writer


class _Held:
    """What one run of a transaction holds back."""

    def __init__(self, transaction: Transaction) -> None:
        self.transaction, self.files = transaction, deque[Deferred]()
        self.process: int | None = os.getpid()

    def is_open(self) -> bool:
        """A fork's child is in no transaction, since nobody would complete its copy."""
        return self.process == os.getpid()


_runs: ContextVar[tuple[_Held, ...]] = ContextVar("runs", default=())


class Transaction(fsspec.transaction.Transaction):  # type: ignore[misc]
    """All threads share a file system, and so this. Each run belongs to the thread or task that has started it."""

    def __init__(self, fs: Any) -> None:
        self.fs, self._open = fs, set[_Held]()
        # Those that were opened with `autocommit=False` outside any run.
        self._loose = deque[Deferred]()

    @classmethod
    def of(cls, fs: Any) -> Transaction:
        # A cache answers for a missing attribute with its target's.
        attributes: dict[str, Transaction] = object.__getattribute__(fs, "__dict__")
        return attributes.get("_keels_transaction") or attributes.setdefault("_keels_transaction", cls(fs))

    @property
    def files(self) -> deque[Any]:
        return run.files if (run := self._callers_run()) else self._loose

    def has_the_caller(self) -> bool:
        return self._callers_run() is not None

    def _callers_run(self) -> _Held | None:
        return next((run for run in _runs.get() if run.transaction is self and run.is_open()), None)

    def start(self) -> None:
        self.files.clear()
        if not self.has_the_caller():
            self._open.add(run := _Held(self))
            _runs.set((*filter(_Held.is_open, _runs.get()), run))

    def __exit__(self, kind: object, *_: object) -> None:
        self.complete(commit=kind is None)

    def complete(self, commit: bool = True) -> None:
        files = list(held := self.files)
        if run := self._callers_run():
            run.process = None
            self._open.discard(run)
        elif any(map(_Held.is_open, self._open.copy())) and all(it.transaction is not self for it in _runs.get()):
            raise ValueError("only the thread or task that has started a transaction can end it")
        held.clear()
        with contextlib.ExitStack() as finally_, _changes.as_one_call():
            for file in files:
                finally_.callback(file.discard)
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
        self.address = writer._address

    def has_failed(self) -> bool:
        return (writer := self.writer()) is None or writer._opened is None and writer.saved is None

    def commit(self) -> None:
        if (outermost := self._file() or self.writer()) is not None:
            outermost.commit()

    def discard(self) -> None:
        if (outermost := self._file() or self.writer()) is not None:
            outermost.discard()
