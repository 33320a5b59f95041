# PU5a: an S3 tool's own pattern passes over a link to a folder

**State:** open for patterns, which the gateway never sees. Fixed for a link that has been deleted. It is what is left of [PU5](PU5.md).

## A deleted link

rclone does not tell the gateway the time of `--s3-version-at`, so the listing of versions was empty behind a link that had been deleted since. Such a listing now fails if any kept version of a name above its prefix is a link.
The test is `no_history_is_listed_behind_what_was_a_link`.

## A pattern is the tool's own work

These are the requests of s3fs 2027.1.0, as a stub server logged them. The link is `set/b`.

| call | request |
|---|---|
| `glob("demo/d/set/*/*.csv")` | `GET /demo?list-type=2&prefix=d/set/&delimiter=/`, and the same for each folder in the answer |
| `glob("demo/d/set/**")`, and `find("demo/d/set")` | `GET /demo?list-type=2&prefix=d/set/&delimiter=` |
| `aws s3 rm --recursive s3://demo/d/set/` | the same, with no `delimiter` |

None has the pattern, in its query or its `x-amz` headers. Each is a plain listing, and the answer is true: `set/b` is one name.

**Nor can an error reach the caller of the first.** The stub listed `set/b/` as a folder, and answered its listing with 409 and then 403. Both times `glob` returned the one other file and raised nothing, since fsspec's `walk` omits a folder whose listing raises `OSError`.
We had thought that s3fs never lists one level at a time. It does, for a pattern with no `**`.

## What was weighed

- **Failing each listing that has such a link** stops `aws s3 sync` and `rm` in any project with a Python environment, and the first call would still raise nothing.
- **Listing the folder's files under the link's name** is the only cure, but then writes and deletes must follow links too. [Following links](../following-links.md) says what goes wrong if they do not.

So no answer that shows only true names ends it: `find` and `rm --recursive` send the same request, and one needs the files behind the link while the other must not touch them.

## The last cure is not sound

It was to list the link *and* the names behind it, fail their reads as today, and take their deletes for those of absent keys. A second reader weighed it, and did not build it.

The first call above lists `set/b/` itself, so that listing must then succeed. Today its 409 is all that stops a tool from working behind a link, and the gateway cannot tell the two apart.

| with the cure | why it is worse |
|---|---|
| Deletes behind the link succeed | `aws s3 rm --recursive s3://demo/d/set/b/` says that it deleted each file, and all are still there and still listed. With versioning each leaves a marker that counts against the quota. |
| Those deletes fail instead | `rm --recursive` of any Python environment fails, unless the link's own delete happens to come first. |
| Writes behind the link succeed | `rclone move d/store d/set/b` now gets past its listing. It saves each file under the link's name and deletes the real one, so that every reader who follows the link finds nothing. |
| A link to a folder above it, or many links to one folder | The listing has no end, or grows exponentially. Where a bound cuts it, names are left out in silence again. |

So it trades a missing match for a false delete. No rule of the gateway ends this bug. Python's `keel://` and a mount see the pattern or follow the link.

## Test

`audit/bugs/PU5a.py` shows it.
