# CL56: after an uncaught exception, an exit handler saved part of a file

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, testing the Python package, with `atexit.register(file.close)` and with `weakref.finalize`.

## Cause

No exception is being handled by the time that exit handlers run.

## Fix

They count as a `finally` around the program, whose exception is in `sys.last_value`. That holds only for one that has left every frame, and not at a prompt. A file that a handler opens is still saved, and so is another thread's.

## Cost

A log that only an exit handler closes is not saved after a crash. Registering `commit` saves it.

## What is open

`sys.exit(1)` leaves no trace that an exit handler can read, so that still saves.

## Tests

The cases `crash-before-*` and `error-that-was-shown` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, and `test_a_crash_spares_the_files_that_it_has_not_cut_short`. The case `exit-code-before-exit-handler` is expected to fail.
