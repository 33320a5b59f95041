"""What the calls return."""

from __future__ import annotations

from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Literal

if TYPE_CHECKING:
    from ._native import _Entry, _Version
    from ._project import Project


@dataclass(frozen=True, slots=True)
class Version:
    """One version of a file. A delete has no size and no hash."""

    number: int
    author: str
    """The public key that signed it, in hex."""
    time: datetime
    """When its ring ordered it."""
    size: int | None
    hash: str | None
    """The root of its content's Merkle tree, in hex."""
    metadata: dict[str, bytes]
    """Its labels, under the names that S3 gives them, such as `x-amz-meta-sample`."""


@dataclass(frozen=True, slots=True)
class Entry:
    """A file, a link or a folder."""

    path: str
    """The path within the project. A folder's ends in a slash."""
    kind: Literal["file", "link", "folder"]
    size: int
    mode: int | None
    """The permissions of the local file that it was saved from, if any."""
    mtime_ns: int | None
    """That file's modification time."""
    version: Version | None
    """A folder that is known only by its files has none."""
    target: Entry | None = None
    """The file or folder that a link leads to, if links are followed and this one can be."""
    target_since: datetime | None = None
    """When that file, or a link on the way to it, was last saved."""


@dataclass(frozen=True, slots=True)
class Saved:
    """An update that 2f+1 members of its ring have signed for."""

    project: Project = field(compare=False)
    path: str
    version: int

    def certificate(self) -> str:
        """The proof of this update, as the text of a file that `keel certificate check` reads with no network."""
        return self.project.certificate(self.path, self.version)


def version_of(fields: _Version) -> Version:
    number, author, nanoseconds, content, metadata = fields
    size, root = content or (None, None)
    return Version(number, author, datetime.fromtimestamp(nanoseconds / 1e9, UTC), size, root, metadata)


def entry_of(fields: _Entry) -> Entry:
    (path, kind, size, mode, modified, version), followed = fields
    if followed is None:
        return Entry(path, kind, size, mode, modified, version and version_of(version))
    target = entry_of((followed[0], None))
    since = datetime.fromtimestamp(followed[1] / 1e9, UTC)
    return Entry(path, kind, size, mode, modified, version and version_of(version), target, since)
