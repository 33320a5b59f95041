"""How a call can fail. The compiled half finds each class by the name of Rust's `ErrorKind`."""


class Error(OSError):
    """Any failure of Keel's. Only after `OutcomeUnknown`, `Incomplete` or `Local` may a file have been changed."""


class Invalid(Error, ValueError):
    """The call makes no sense, as with a path that is too long."""


class NotFound(Error, FileNotFoundError):
    """There is no such project, file or version, or no longer."""


class Conflict(Error, FileExistsError):
    """`if_version` or `if_absent` did not hold, or someone else's change came first."""


class CrossesRings(Error):
    """The two paths of a rename are in different rings, so it cannot be atomic. Copy the file, and remove it."""


class Denied(Error, PermissionError):
    """The user lacks the right, or the project's name has passed to someone else."""


class NoLongerKept(Error):
    """Part of a snapshot or of an earlier time is no longer kept. The file may well have existed then."""


class ReadOnly(Error, PermissionError):
    """A snapshot or a past time cannot be changed."""


class Quota(Error):
    """The save would take the project over its quota."""


# It is no TimeoutError, since fsspec replaces those with one that has no message.
class Unavailable(Error, ConnectionError):
    """Too few servers answered in time. It is safe to try again."""


class OutcomeUnknown(Error):
    """The update was sent, and may yet apply. Give `ticket` to `Project.outcome` before you make it again."""

    ticket: str


class Incomplete(Error):
    """A call of several updates failed after it had changed the paths in `changed`. Its `__cause__` says why."""

    changed: list[str]


class Unverified(Error):
    """No answer could be verified, or a recovery has dropped what the user had seen."""


class Local(Error):
    """A fault on this machine. If the profile could not be written after an update, the update is still saved."""
