"""A user's connections, and the calls on one project."""

import contextlib
import os
from collections.abc import Iterator, Mapping, Sequence
from contextvars import ContextVar
from datetime import timedelta
from functools import partial
from typing import Literal

from . import _native
from ._process import PerProcess, native
from ._reader import Reader
from ._values import Entry, Saved, Version, entry_of, version_of
from ._writer import Writer, labels_of

# The user whose call is under way in this task, and the connections that the parts of that call share.
_call: ContextVar[tuple["Keel", _native.Keel] | None] = ContextVar("call", default=None)


class Keel:
    """One user's connections, and a cache of verified bytes. Threads may share it, and it survives fork and pickling.

    `profile` and `site` default to those of the `keel` command. `timeout` is the seconds that each request may take.

    With `fresh="always"`, an answer has every save that ended before its call, which takes a round trip between sites.
    With `"once"`, it has every save that ended before this object was made, and reads after the first stay at your
    site. That is the default under `keel run`. With `max_stale`, it has every save that is older than so many seconds.
    No answer is older than what the user has already seen or saved.
    """

    def __init__(
        self,
        *,
        profile: str | os.PathLike[str] | None = None,
        site: str | None = None,
        timeout: float | None = None,
        fresh: Literal["always", "once"] | None = None,
        max_stale: float | None = None,
        cache_bytes: int | None = None,
    ) -> None:
        if fresh not in (None, "always", "once"):
            raise ValueError(f'fresh is "always" or "once", and not {fresh!r}')
        if fresh is not None and max_stale is not None:
            raise ValueError("give fresh or max_stale, and not both")
        if cache_bytes is not None and cache_bytes < 0:
            raise ValueError("cache_bytes may not be negative")
        waits = _duration("timeout", timeout), _duration("max_stale", max_stale)
        self._native = PerProcess(partial(_connect, profile, site, fresh, *waits, cache_bytes and int(cache_bytes)))

    def project(self, name: str, *, follow_links: bool = False) -> "Project":
        """The project that this name means to the user. If the name has passed to someone else's, this fails.

        With `follow_links`, opening a link gives the file that it leads to, or fails, and each entry has its `target`.
        """
        return Project(self, name, follow_links)

    def projects(self) -> list[str]:
        """The names of all projects, whether or not the user may read them."""
        return self._native.get().projects().wait()

    def _named(self, name: str, follow_links: bool = False) -> _native.Project:
        return (self._of_the_call() or self._native.get()).project(name, follow_links)

    def _of_the_call(self) -> _native.Keel | None:
        call = _call.get()
        return call[1] if call is not None and call[0] is self else None

    @contextlib.contextmanager
    def _one_call(self, shared_names: Sequence[str] = (), is_a_move: bool = False) -> Iterator[None]:
        """Within it, only the first read takes a round trip between sites. Both kinds may have `shared_names`."""
        native = self._of_the_call() or self._native.get().for_one_call()
        if is_a_move:
            native = native.as_mover()
        paths = [path for name in shared_names for path in (name, f"{name}/")]
        token = _call.set((self, native.keeping_pairs(paths) if paths else native))
        try:
            yield
        finally:
            _call.reset(token)


class Project:
    """A tree of files. Paths are relative to its top, with `/` between folders.

    An update with `if_version` applies only if that is the file's latest version, and one with `if_absent` only if
    there is no such file. Otherwise it raises `Conflict`.
    """

    def __init__(self, keel: Keel, name: str, follow_links: bool = False) -> None:
        self.name = name
        self._native = PerProcess(partial(keel._named, name, bool(follow_links)))
        self.is_private = self._native.get().is_private().wait()
        """Whether the files are encrypted before they leave this machine."""

    def __repr__(self) -> str:
        return f"<keel.Project {self.name!r}>"

    def stat(self, path: str) -> Entry:
        """The file, link or folder at this path. A final slash picks a folder over a file of the same name."""
        return entry_of(self._native.get().stat(path).wait())

    def history(self, path: str) -> list[Version]:
        """The versions of a file that are kept, newest first."""
        return [version_of(fields) for fields in self._native.get().history(path).wait()]

    def list(self, folder: str = "") -> Iterator[Entry]:
        """What is directly in this folder, in the order of the paths."""
        return self._entries(folder, is_recursive=False)

    def walk(self, folder: str = "") -> Iterator[Entry]:
        """Every file and link in this folder and below it, and each folder that was saved in its own right."""
        return self._entries(folder, is_recursive=True)

    def open(self, path: str, *, version: int | None = None) -> Reader:
        """Opens a file's latest version, or another. Without `follow_links`, a link's bytes are its target's path."""
        return Reader(self, self._native.get().open(path, version).wait())

    def read(self, path: str, *, version: int | None = None) -> bytes:
        """All the bytes of a file's latest version, or of another."""
        return self._native.get().read(path, version, None, None).wait()

    def create(
        self,
        path: str,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: Mapping[str, str] | None = None,
        content_type: str | None = None,
    ) -> Writer:
        """Begins a file's next version. Nothing changes until it is committed, which checks the condition."""
        return self._begin(path, (if_version, if_absent), labels_of(metadata, content_type))._read_basis()

    def _begin(self, path: str, guard: tuple[int | None, bool], labels: dict[str, bytes]) -> Writer:
        return Writer(self, path, self._native.get().create(path, guard).wait(), labels)

    def write(
        self,
        path: str,
        data: bytes | bytearray | memoryview,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        metadata: Mapping[str, str] | None = None,
        content_type: str | None = None,
    ) -> Saved:
        """Saves these bytes as a file's next version."""
        with self._begin(path, (if_version, if_absent), labels_of(metadata, content_type)) as writer:
            writer.write(data)
            return writer.commit()

    def copy(
        self,
        source: Reader,
        to: str,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        in_the_clear: bool = False,
    ) -> Saved:
        """Saves a copy of an open file, of any project. Out of a private project, that needs `in_the_clear`."""
        copy = self._native.get().copy(source._native.get(), to, (if_version, if_absent), bool(in_the_clear))
        return Saved(self, to, copy.wait())

    def remove(self, path: str, *, if_version: int | None = None) -> Saved:
        """Deletes a file, a link or a folder's marker. Its history stays."""
        return Saved(self, path, self._native.get().remove(path, (if_version, False)).wait())

    def rename(self, path: str, to: str, *, if_version: int | None = None, if_absent: bool = False) -> Saved:
        """Moves a file or a link in one step. The condition is about `to`. The history stays with the old path."""
        return Saved(self, to, self._native.get().rename(path, to, (if_version, if_absent)).wait())

    def certificate(self, path: str, version: int) -> str:
        """The proof that a version was saved, as the text of a file that `keel certificate check` reads."""
        return self._native.get().certificate(path, version).wait()

    def outcome(self, path: str, ticket: str) -> Saved | None:
        """What became of an update that raised `OutcomeUnknown`. `None` proves that it will never apply.

        While the update may still apply, which is for about a minute, this raises `OutcomeUnknown` too.
        """
        version = self._native.get().outcome(path, ticket).wait()
        return None if version is None else Saved(self, path, version)

    def _entries(self, folder: str, is_recursive: bool) -> Iterator[Entry]:
        listing, goes_on = PerProcess(_no_listing, self._native.get().list(folder, is_recursive).wait()), True
        while goes_on:
            page, goes_on = listing.get().page().wait()
            yield from map(entry_of, page)


def _no_listing() -> _native.Listing:
    raise RuntimeError("a listing cannot go on after a fork; begin it again")


def _duration(name: str, seconds: float | None) -> timedelta | None:
    if seconds is not None and not (isinstance(seconds, int | float) and 0 < seconds < 1e9):
        raise ValueError(f"{name} is a positive number of seconds, and not {seconds!r}")
    return None if seconds is None else timedelta(seconds=seconds)


def _connect(
    profile: str | os.PathLike[str] | None,
    site: str | None,
    fresh: str | None,
    timeout: timedelta | None,
    max_stale: timedelta | None,
    cache_bytes: int | None,
) -> _native.Keel:
    # The defaults are read here, so that a pickle takes those of the machine on which it is used.
    folder = None if profile is None else os.path.abspath(os.path.expanduser(profile))
    is_once = fresh == "once" or fresh is None and bool(os.environ.get(_native.JOB_VARIABLE))
    site = site or os.environ.get("KEEL_SITE") or None
    keel: _native.Keel = native.get().connect(folder, site, timeout, is_once, max_stale, cache_bytes).wait()
    return keel
