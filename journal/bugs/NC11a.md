# NC11a: `rclone move --size-only` onto links deletes the only copy

**State:** open. It is what is left of [NC11](NC11.md).

## Cause

A link must have its file's size. With `--size-only`, rclone looks at nothing else, and with `--checksum` it falls back on sizes when there is no MD5. With `--update` the link's later date is enough.
On a local disk `rclone move -L` loses the file with each of the three, but there the user has asked to follow links. The bytes stay in the history until that expires.

## What would cure it

- **A gateway that may delete follows no link:** it lists a link with its own size, and its read fails. No S3 tool could then read a data set with links, but from a snapshot or a read-only gateway.
- **The ring knows each file's links,** and refuses such a delete. That needs a new index, and `rm --recursive` would have to meet the links first.

## Test

`audit/bugs/NC11a.py` shows it.
