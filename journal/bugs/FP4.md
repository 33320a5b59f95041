# FP4: an append or `r+` through a cache dropped lines

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL32](CL32.md).

## Cause

The cache wrote to its own copy, however old. After `r+` any byte may differ, so the bytes could not show which version that was.

## Fix

[FP5](FP5.md)'s. Such a file begins with the latest version, and is saved only if that is still the latest. So a stale copy is no conflict any more, and `open_files` can append.

## Cost

Each such open reads the file.

## Tests

`test_an_append_through_a_cache_drops_nobodys_line` and `test_a_save_while_a_cached_file_is_open_is_a_conflict`, in `python/tests/test_caches.py`.
