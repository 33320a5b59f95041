# FP14: a transaction that succeeded lost its own writes

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. zarr wrote 1 2 3 4 in a transaction, and Keel held 0 0 0 4.

## Cause

[CL11](CL11.md)'s fix held `pipe` back, while reads, `rm` and `copy` saw the old version.

## Fix

That fix is undone, through caches too. A transaction of `filecache` now reads what `open` wrote in it, as one of `simplecache` does.

## Cost

CL11 is open again.

## Tests

`test_a_transaction_builds_on_what_it_has_piped`, in `python/tests/test_several_updates.py`.
