# FP25: a `with` block that ended well was not saved, and the program could exit with 0

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. It hit click 8.1's `with_resource`, a task that ends while an exception is being handled around its loop, and a `contextmanager` that catches one.

## Cause

[CL55](CL55.md)'s fix no longer excused an exception that was being handled outside the block.

## Fix

That is undone, so CL55 is open again. Under click 8.1, a text file is still dropped, as it was before ([FP34](FP34.md)).

## Tests

The cases `clicks-binary`, `cancelled-recorder`, `drained-after-ctrl-c` and `generator-catches` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
