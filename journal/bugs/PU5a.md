# PU5a: an S3 tool's own pattern passes over a link to a folder

**State:** open. It is what is left of [PU5](PU5.md).

## Cause

For `set/*/*.csv`, s3fs lists all of `set/` with no delimiter, and matches the names itself. A link to a folder is one name, which does not match. The gateway never sees the pattern.
Nor does rclone tell it the time of `--s3-version-at`, so the listing is empty behind a link that has been deleted since.

## What was weighed

- **Failing each listing that has such a link** stops `aws s3 sync` and `rm` in any project with a Python environment.
- **Listing the link as a folder too** helps only tools that list one level at a time, which s3fs does not.
- **Listing the folder's files under the link's name** is the cure, but then writes and deletes must follow links too. [Following links](../following-links.md) says what goes wrong if they do not.

## Test

`audit/bugs/PU5a.py` shows it.
