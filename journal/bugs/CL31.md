# CL31: in a transaction, a forked worker's files were never saved

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

The child inherited the transaction, and nobody completed its copy.

## Fix

A transaction belongs to the process that began it. A child's `close` saves at once, as a spawned worker's does.

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, case `fork-in-transaction`.
