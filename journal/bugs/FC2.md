# FC2: programs that used to save exited with 0, and saved nothing

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. A generator was closed, `sys.exit(0)` ran in a `with`, or `gzip.open` was given a file that nobody closed.

## Cause

[PY2](PY2.md)'s fix took every exception for a failure, and raised it again, which is no signal if it means success. A dropped file gave only a warning.

## Fix

The end of a generator or an iterator is no failure, so `close` saves. An exit with 0 may come from a signal's handler, so `close` then raises `Local`.
A dropped file makes the process exit with 1, through `on_exit`. `os._exit` in a handler of `atexit` would have lost the buffers of the program's other files.

## Cost

A program that drops a writer on purpose must call `discard`. A child of `multiprocessing` ends with `_exit`, so it gives only the warning. A generator that is dropped after its consumer has failed saves what it had written.

## Tests

`test_a_file_that_is_never_closed_is_not_saved_and_says_so` in `python/tests/test_processes.py`. `test_an_exception_that_means_success_never_hides_an_unsaved_file` in `python/tests/test_rules.py`.
