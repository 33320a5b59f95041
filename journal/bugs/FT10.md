# FT10: a cache hid its own process's save

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. zarr built on a stale chunk, and so undid a save.

## Cause

A save marked only the copies that existed then, in caches that were already in use.

## Fix

The process counts each address's changes, whether or not it has a cache. A copy that is older than a change passes for a missing one. A read first waits for any fetch that began before that change.
The stale copy is replaced and not deleted, since another process that shares the folder would take its absence for a missing chunk.

The fix was taken back once, only because it shared a commit with the one that caused [FP22](FP22.md).

## Cost

Up to 4 MiB for the counts. Two addresses that share one cost a needless fetch.

## Tests

`test_a_cache_that_an_earlier_run_filled_shows_this_ones_save` and `test_a_fetch_that_is_under_way_hides_no_save`, in `python/tests/test_caches.py`. No test pins the wait for an earlier fetch: the second passes without it.
