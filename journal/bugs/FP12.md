# FP12: zarr through a cache lost its own writes

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. zarr wrote 1 2 3 4 through `simplecache`, and Keel held 1 0 0 4.

## Cause

A cache passes most updates straight to its target, and keeps its old copy. zarr changed that stale chunk, and saved it.

## Fix

Every update of the file system tells `_stale.py` its address, which marks the copy in each of the process's caches. A marked copy is deleted when a cache next looks for it, or at the exit. zarr's `_pipe_file` deletes it at once.

## Cost

One `stat` for each update and each cache in use. After a kill, a lasting cache may keep a copy that `put`, `rm` or the like outdated, as it does after any other process's save.

## Tests

`test_zarr_through_a_cache_builds_on_its_own_writes` and `test_a_cache_shows_each_change_that_was_made_through_it`, in `python/tests/test_caches.py`.

## What else was weighed

Deleting each copy at once would break a program that takes its name from `open_local`, moves the original to `done/`, and then reads the copy.
