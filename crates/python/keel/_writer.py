"""A version that is being written."""

from __future__ import annotations

import contextlib
import io
import os
import re
import shutil
import sys
import threading
import warnings
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, NoReturn

from . import _native, _unsaved
from ._closing import (
    Handover,
    collection_running,
    compiled_destructors_running,
    destructors_running,
    failure_since,
    failures_being_handled,
    is_duckdb_giving_up,
)
from ._values import Saved

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    from ._layers import Compressed
    from ._project import Project
    from ._reader import Reader

# Bytes pass to the compiled half in pieces of this size, each of which is copied.
PIECE_BYTES = 1 << 20

USERS_LABEL = "x-amz-meta-"
LASTING_LABEL = re.compile(f"content-type$|{USERS_LABEL}(?!mtime$|md5chksum$|s3cmd-attrs$)")


class Sequential(io.BufferedIOBase):
    """A file that is written from its start to its end.

    A `TextIOWrapper` puts a byte order mark at the start, and only there, if its file says that it can seek. Other
    tools would go on to seek. So this says so only to a call that has also asked `writable`, as that constructor does.
    """

    mode = "wb"
    _asker: tuple[int, int] | None = None

    def writable(self) -> bool:
        self._asker = _calling_instruction()
        return True

    def seekable(self) -> bool:
        asker, self._asker = self._asker, None
        return asker is not None and asker == _calling_instruction()


class Writer(Sequential):
    """A file's next version. Its bytes are uploaded as they come, and nobody sees any of them before it is committed.

    Closing it commits it. It is discarded if a write fails, if it is never closed, and if it is closed because of an
    exception, as in a `finally`. `close` then raises that exception again. `commit` saves in any case.
    """

    def __init__(self, project: Project, path: str, opened: _native.Writer, labels: dict[str, bytes]) -> None:
        self.project, self.path = project, path
        self.saved: Saved | None = None
        """What the commit returned."""
        self.autocommit = True
        """Whether closing commits. If not, `commit` or `discard` may follow later."""
        self._opened: _native.Writer | None = opened
        self._labels, self._held, self._size = labels, bytearray(), 0
        self._process, self._lock = os.getpid(), threading.RLock()
        self._earlier_failures, self._is_abandoned = failures_being_handled(), False
        self._earlier_destructors, self._is_append, self._is_counted = (destructors_running(), False, True)
        self._earlier_compiled_destructors = compiled_destructors_running()
        self._earlier_collection = collection_running()
        self._once_closed: list[Writer] = []
        self._handover = Handover()
        self._note_change: Callable[[str], None] | None = None
        self._address = f"{project.name}/{path}"
        self._task = _unsaved.note_opened(id(self))

    def tell(self) -> int:
        return self._size

    def write(self, data: ReadableBuffer) -> int:
        with self._turn():
            opened, view = self._take(), memoryview(data)
            view = view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())
            self._handover.note_write()
            self._accept(opened, view)
            self._opened, self._size = opened, self._size + len(view)
            return len(view)

    def commit(self) -> Saved:
        """Saves what was written, if the condition holds, and closes the file."""
        with self._turn():
            try:
                if self.saved is None:
                    opened = self._take()
                    self._send_rest(opened)
                    self.saved = Saved(self.project, self.path, opened.commit(self._labels, None).wait())
                    if not self._is_append:
                        _unsaved.note_replaced(self._address)
                return self.saved
            finally:
                self.discard()
                if self._note_change:
                    self._note_change(self._address)

    def discard(self) -> None:
        """Closes the file, and saves nothing."""
        with self._turn_unless_forked():
            self._opened, self._held, self._earlier_failures = None, bytearray(), []
            self._once_closed[:] = [self] if self.saved and not self.autocommit else []
            self._handover.forget_requests()
            self._stop_counting()
            super().close()

    @property
    def close(self) -> Callable[[], None]:
        """Saves the file. It is a property so as to see the exception in `finally: await to_thread(file.close)`."""
        self._note_request()
        return self._close

    def _note_request(self) -> None:
        if not self.closed:
            self._handover.note_request(failure_since(self._earlier_failures))

    def _forget_requests(self) -> None:
        """A `with` knows best how it has ended."""
        self._handover.forget_requests()

    def _close(self) -> None:
        if self.closed:
            return
        if is_duckdb_giving_up():
            return self._give_up("its query has failed")
        is_abandoned, self._is_abandoned = self._is_abandoned, False
        if is_abandoned or self._is_under_a_new_destructor():
            # A destructor cannot know whether the file is whole. Whoever else holds the file may still close it.
            return
        failure = self._handover.failure_since(self._earlier_failures) or self._handover.known_failure()
        if failure is not None:
            self._give_up("it was closed because of an exception; `commit` saves in spite of one")
            raise failure
        # A transaction that ends meanwhile may change `autocommit`.
        with self._turn_unless_forked():
            self.commit() if self.autocommit else self._set_aside()

    def _is_under_a_new_destructor(self) -> bool:
        if (collection := collection_running()) is not None and collection is not self._earlier_collection:
            return True
        is_seen_in_python = bool(destructors_running() - self._earlier_destructors)
        return is_seen_in_python or compiled_destructors_running() > self._earlier_compiled_destructors

    def _accept(self, opened: _native.Writer, view: memoryview) -> None:
        for start in range(0, len(view), PIECE_BYTES):
            self._held += view[start : start + PIECE_BYTES]
            if len(self._held) >= PIECE_BYTES:
                opened.write(self._held).wait()
                self._held.clear()

    def _send_rest(self, opened: _native.Writer) -> None:
        opened.write(self._held).wait()

    def _set_aside(self) -> None:
        """Closes the file, and keeps it for `commit`."""
        self._once_closed.append(self)
        super().close()

    def __exit__(self, kind: object, cause: BaseException | None, *_: object) -> None:
        self._earlier_failures = failures_being_handled()
        self._forget_requests()
        self.close() if cause is None else give_up(self, cause)

    def __del__(self) -> None:
        if self._opened is not None and self._process == os.getpid():
            self._drop()
        self._stop_counting()

    def _drop(self) -> None:
        """No exception reaches the program from a destructor, so its exit code must tell."""
        if self._process == os.getpid():
            _unsaved.note_dropped(self._address, self._task)
        self._give_up("it was never closed")

    def _stop_counting(self) -> None:
        if self._is_counted and self._process == os.getpid():
            self._is_counted = False
            _unsaved.note_closed(id(self), self._task)

    def _dealloc_warn(self, wrapper: object) -> None:
        """The wrappers of `io` call this when they are collected, before they close the file."""
        self._is_abandoned = True

    def _give_up(self, why: str) -> None:
        self.discard()
        warnings.warn(f"{self.path!r} was not saved, since {why}", RuntimeWarning, stacklevel=3)

    def __reduce_ex__(self, protocol: object) -> NoReturn:
        raise TypeError("a file that is being written cannot be pickled")

    def _continue(self, old: Reader) -> None:
        """Begins with an older version's bytes, and with those of its labels that do not describe them."""
        labels = old.entry.version.metadata if old.entry.version else {}
        self._labels = {name: value for name, value in labels.items() if LASTING_LABEL.match(name)} | self._labels
        self._begin_with(old)

    def _begin_with(self, old: io.BufferedReader) -> None:
        try:
            shutil.copyfileobj(old, self, PIECE_BYTES)
        except BaseException:
            self.discard()
            raise

    def _turn(self) -> threading.RLock:
        if self._process != os.getpid():
            raise ValueError(f"{self.path!r} was opened for writing before a fork, so only the parent can write it")
        return self._lock

    def _turn_unless_forked(self) -> contextlib.AbstractContextManager[object]:
        """After a fork, the lock may be held by a thread that is gone."""
        return self._lock if self._process == os.getpid() else contextlib.nullcontext()

    def _take(self) -> _native.Writer:
        """The caller gives it back only if all goes well, so that no part of a failed write can be saved."""
        opened, self._opened = self._opened, None
        if opened is None:
            raise ValueError(
                f"{self.path!r} is closed" if self.closed else f"not saved: a write to {self.path!r} failed"
            )
        return opened


def _calling_instruction() -> tuple[int, int] | None:
    frame = sys._getframe(1).f_back
    return None if frame is None else (id(frame), frame.f_lasti)


def give_up(file: Writer | Compressed, cause: BaseException) -> None:
    """Ends a `with` block that an exception has left. One that would pass for success is replaced."""
    was_open = not file.closed
    file.discard()
    if was_open and (failure := failure_since([])) and failure is not cause:
        raise failure


def labels_of(metadata: Mapping[str, str] | None, content_type: str | None) -> dict[str, bytes]:
    """A user's labels, as S3 and `keel cp --metadata` store them."""
    labels = {} if content_type is None else {"content-type": content_type}
    for name, value in (metadata or {}).items():
        label = USERS_LABEL + name.lower().removeprefix(USERS_LABEL)
        if not re.fullmatch(USERS_LABEL + r"(?!mode$|mtime$)[a-z0-9._-]+", label) or label in labels:
            raise ValueError(
                f"cannot name a label {name!r}: use letters, digits and - _ . , each name once, and not mode or mtime"
            )
        labels[label] = value
    for label, value in labels.items():
        if not isinstance(value, str) or re.search(r"[\x00-\x1f\x7f-\x9f]", value):
            raise ValueError(f"the label {label.removeprefix(USERS_LABEL)} must be one line of text")
    return {label: value.strip().encode() for label, value in labels.items()}
