# LG5: Python's `mv` took a locked file between rings

**State:** fixed. A model found it.

## Cause

It ended with a plain delete.

## Fix

It makes the command's two calls, `require_unlocked` and `remove_moved`, whose delete has the guard.

## Tests

`test_mv_takes_no_file_from_under_a_lock_or_from_beside_one`.
