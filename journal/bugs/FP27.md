# FP27: under anyio, one task's handled error dropped another's whole file

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. anyio started a worker for a task that was backing off, and then had it close another task's file.

## Cause

The attempt at CL26c counted a pool's worker as a part of the handler that had happened to start it.

## Fix

That attempt is undone, so [CL26c](CL26c.md) and [CL57](CL57.md) are open again.

## Tests

The case `worker-of-an-unrelated-handler` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
