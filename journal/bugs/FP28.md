# FP28: the package turned the collector of cycles off for good

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. It took an open file, and several threads that started tasks in handlers.

## Cause

The attempt at CL26c disabled the collector and restored it, with no lock.

## Fix

That attempt is undone, so [CL26c](CL26c.md) and [CL57](CL57.md) are open again.

## Tests

The case `collector-is-left-alone` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
