# FP4: an append through a cache still dropped lines

**State:** narrowed

## How it showed

A model found it, trying to break the fix of [CL32](CL32.md).

## Cause

That fix knew one of a cache's three ways to upload.

## Fix

`finished_cache_files` gives the files of all three.
Mode `r+` over a stale copy is open: any byte may differ, so the bytes cannot show which version it began with.

## Cost

None.

## Tests

`test_an_append_through_a_cache_drops_nobodys_line`.
