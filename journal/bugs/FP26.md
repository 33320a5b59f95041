# FP26: with a file open, tasks that retried in handlers stalled the event loop

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. 5,000 tasks that never touched Keel took 54 s in place of 1.3 s, and 4,415 timed out.

## Cause

For each handler that started a task, the attempt at CL57 looked at every earlier one.

## Fix

That attempt is undone, so [CL26c](CL26c.md) and [CL57](CL57.md) are open again.

## Tests

The case `handlers-tasks-run-nothing-of-keels` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
