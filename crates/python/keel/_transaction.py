"""`fs.transaction`: files that are saved at its end, one after another, unless it has failed."""

import contextlib
import os
import weakref
from typing import Any

import fsspec.transaction

from . import _changes
from ._layers import Compressed
from ._writer import Writer


class Transaction(fsspec.transaction.Transaction):  # type: ignore[misc]
    fs: Any

    def __init__(self, fs: Any) -> None:
        super().__init__(fs)
        self.process = os.getpid()

    def start(self) -> None:
        super().start()
        self.process = os.getpid()

    def complete(self, commit: bool = True) -> None:
        self.fs._intrans, self.fs._transaction = False, None
        files, self.fs = list(self.files), None
        self.files.clear()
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
