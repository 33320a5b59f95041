# FC4: a failed program still saved part of its file, under pyarrow or fsspec's caches

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model, trying to break the fixes of the commands and Python, found it. 400 rows replaced 1,000.

## Cause

`ParquetWriter` closes its file when it is collected. A cache calls `put` when its local file is closed, for whatever reason.

## Fix

A `close` below any `__del__` counts as a dropped file. `put` raises the exception that is being handled, if a cache's file calls it. Both look at the stack, since neither library says why it closes.

## Cost

A handler of an exception cannot write through such a cache, since Keel is not told when that file was opened.

## Tests

`test_a_file_that_is_never_closed_is_not_saved_and_says_so` in `python/tests/test_processes.py`. `test_a_file_that_a_tool_closes_because_of_an_exception_is_not_saved` in `python/tests/test_rules.py`.
