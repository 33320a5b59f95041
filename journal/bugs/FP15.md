# FP15: a sound program's file was discarded if its writer thread polled a queue

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. The main thread's `with` raised the writer's `queue.Empty`.

## Cause

[CL26a](CL26a.md)'s fix took any exception that the last writer was handling for a failure.

## Fix

That guess is deleted. Only an exception in whose handler someone took `close` counts, and not even that at the end of a `with`.

## Cost

A part of CL26a is open again.

## Tests

The cases `idle-writer*` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.

## What else was weighed

Sparing only a `with` would still fail the same program with a plain `close()`.
