# FP5: files still vanished with exit code 0

**State:** narrowed

## How it showed

A model found it, trying to break the fix of [CL22](CL22.md).

## Cause

A worker reported only the files that it had dropped, and a closed file no longer counted.

## Fix

A worker reports each open and each end. A file counts until it is committed or discarded.
A cache's file that is never closed or committed is open, since Keel is not called for it at all.

## Cost

A worker that is killed with a file open fails its parent too.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, cases `open-in-worker` and `endless-transaction`.
