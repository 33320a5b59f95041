# CL21: a file that was still open at exit was lost, with exit code 0

**State:** fixed

## How it showed

A model found it, testing the Python package. A log, or any global file beside a daemon thread, was never saved.

## Cause

Only a destructor reported an unclosed file, and Python does not run all of them.

## Fix

The compiled half counts the open writers, and its exit handler fails if any is left. That runs after the program's own `atexit` handlers, which may still close one.

## Cost

Two calls into the compiled half for each file.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, case `open-at-exit`.
