# PY2: a writer whose program failed saved part of its file

**State:** fixed

## How it showed

A model, testing the Python package, found it. A program failed at row 400 of 1,000, and a version of 400 rows replaced the whole one.

## Cause

`Writer.__del__` committed, unless an uncaught exception had ended the main thread. And pandas and `fsspec.open` close their file in a `finally`, which the manual only warned of.

## Fix

Only `close` and `commit` save. A writer that is collected is discarded, with a warning.

`close` discards if an exception is being handled that was not when the file was opened, and raises that exception again. A new error would have hidden the first from its handler, and returning would have looked like a save.

A `TextIOWrapper` that is collected closes its file, as that of `fsspec.open(...).open()` does. It calls `_dealloc_warn` first, by which the writer tells that from a real close.

## Cost

A program that never closes its file no longer saves it. One that closes it in an `except`, on purpose, must call `commit`. [FC2](FC2.md) and [FC4](FC4.md) mend what this first fix got wrong.

## Tests

`test_a_file_that_is_never_closed_is_not_saved_and_says_so` in `python/tests/test_processes.py` replaces three tests that demanded the old rule. `test_a_file_that_a_tool_closes_because_of_an_exception_is_not_saved` in `python/tests/test_rules.py`.
