# PR7: a range past the end of a file was answered with the whole file

**State:** fixed

## How it showed

A model found it. `curl -r SIZE-` on a link doubled a copy of a log, and exited with 0.

## Cause

One `None` meant both no range and a range that cannot be met.

## Fix

The `http-range` crate reads the header, and the second case gets 416. The S3 gateway keeps the reader of its own library, which parses the header before Keel sees the request, and which answered rightly.

## Cost

None.

## Tests

`stored_bytes_are_served_inert_and_by_range`, in `crates/cli/tests/cluster/web.rs`. It had pinned the wrong answer.
