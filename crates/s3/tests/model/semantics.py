"""What S3 does to one key, by the S3 API reference. It knows nothing of Keel.

Each operation takes a state, and yields every (answer, next state) that S3 allows. An answer is an error's code or
status, or what a success says. Version ids and upload ids are opaque, so an operation is offered those it may choose.
"""

from typing import NamedTuple

NULL, MARKER, OK = "null", None, "ok"


class State(NamedTuple):
    has_bucket: bool = True
    versioning: str | None = None
    stack: tuple = ()  # (id, ETag or MARKER), newest first
    uploads: frozenset = frozenset()
    parts: frozenset = frozenset()  # (upload, number, ETag)
    completed: frozenset = frozenset()  # (upload, ETag, version id)
    spent: frozenset = frozenset()  # ids, which are never given out twice

    def top(self):
        return self.stack[0] if self.stack else None

    def current(self):
        return self.stack[0][1] if self.stack else None

    def without(self, id):
        return tuple(version for version in self.stack if version[0] != id)

    def part(self, upload, number):
        return next((part[2] for part in self.parts if part[:2] == (upload, number)), None)

    def ended(self, upload):
        parts = frozenset(part for part in self.parts if part[0] != upload)
        return self._replace(uploads=self.uploads - {upload}, parts=parts)


def push(state, etag, ids):
    """Yields (id, next state) for a new version or delete marker."""
    if state.versioning != "Enabled":
        yield NULL, state._replace(stack=((NULL, etag), *state.without(NULL)))
        return
    for id in ids:
        if id != NULL and id not in state.spent:
            yield id, state._replace(stack=((id, etag), *state.stack), spent=state.spent | {id})


def unmet(state, condition):
    """The error of a write's condition, if any."""
    if "IfMatch" in condition and state.current() != condition["IfMatch"]:
        return "PreconditionFailed" if state.current() else "NoSuchKey"
    return "PreconditionFailed" if "IfNoneMatch" in condition and state.current() else None


def put(state, etags, ids, condition):
    if error := unmet(state, condition):
        yield error, state
        return
    for etag in etags:
        yield from push(state, etag, ids)


def delete(state, ids, condition):
    """Answers with the marker's id, if it makes a marker."""
    if error := unmet(state, condition):
        yield error, state
    elif state.versioning is None:
        yield OK, state._replace(stack=())
    else:
        yield from push(state, MARKER, ids)


def delete_version(state, id):
    """Answers with the id, if it was a marker's."""
    yield id if (id, MARKER) in state.stack else OK, state._replace(stack=state.without(id))


def get(state, id, condition):
    """Answers with (id, ETag), or with a status and whether a delete marker is its cause."""
    version = next((it for it in state.stack if id in (None, it[0])), None)
    if version is None:
        return 404, False
    if version[1] is MARKER:
        return 405 if id else 404, True
    if condition.get("IfMatch", version[1]) != version[1]:
        return 412, False
    return (304, False) if condition.get("IfNoneMatch") == version[1] else version


def begin_upload(state, ids):
    for id in set(ids) - state.spent:
        yield id, state._replace(uploads=state.uploads | {id}, spent=state.spent | {id})


def upload_part(state, upload, number, etag):
    if upload not in state.uploads:
        yield "NoSuchUpload", state
    else:
        others = {part for part in state.parts if part[:2] != (upload, number)}
        yield OK, state._replace(parts=frozenset({*others, (upload, number, etag)}))


def abort_upload(state, upload):
    yield (OK, state.ended(upload)) if upload in state.uploads else ("NoSuchUpload", state)


def complete_upload(state, upload, etag, ids, condition):
    """The same completion gets the same answer again. S3 does not say which of two errors comes first."""
    if again := [done[2] for done in state.completed if done[:2] == (upload, etag)]:
        yield again[0], state
        return
    errors = [unmet(state, condition), upload not in state.uploads and "NoSuchUpload"]
    yield from ((error, state) for error in errors if error)
    if not any(errors):
        for id, after in push(state.ended(upload), etag, ids):
            yield id, after._replace(completed=after.completed | {(upload, etag, id)})


def set_versioning(state, status):
    yield OK, state._replace(versioning=status)


def create_bucket(state):
    """As in us-east-1, creating one's own bucket again may succeed."""
    yield OK, state._replace(has_bucket=True)
    if state.has_bucket:
        yield "BucketAlreadyOwnedByYou", state


def delete_bucket(state):
    """For a bucket that has no other key. Two deletes at once may both succeed."""
    yield ("BucketNotEmpty", state) if state.stack else (OK, State(has_bucket=False))
