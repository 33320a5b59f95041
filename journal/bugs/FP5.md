# FP5: files vanished with exit code 0

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL22](CL22.md).

## Cause

A worker reported only the files that it had dropped, and a closed file no longer counted. fsspec's caches did not call Keel until they uploaded a file.

## Fix

A worker reports each open and each end. A file counts until it is committed or discarded.

A cache over Keel now only reads. A cache finds all its attributes through one method, which `_caches.py` wraps. Its `open` for writing gives a `Draft`: Keel's own writer, with its bytes in a local file, so that it can seek.
That replaced the code which searched the stack for a cache's frames, and the comparison of an upload's bytes with the latest version. Caches over other stores are as they were.

## Cost

A worker that is killed with a file open fails its parent too. A file that was written through a cache is fetched at its next read, and an open one cannot be pickled. The package changes two of fsspec's classes, so the tests run with its oldest allowed version too.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, cases `open-in-worker`, `endless-transaction`, `cache-open-at-exit`, `cache-endless-transaction` and `fork-in-caches-transaction`. Also `python/tests/test_caches.py`.

## What else was weighed

Registering a subclass as `simplecache` comes too late: fsspec picks the cache's class before it imports the target's.
