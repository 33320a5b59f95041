# CL53: `put` of a folder with a named pipe hung

**State:** fixed

## How it showed

A model found it, testing the Python package. Ctrl-C did not end the program.

## Cause

All that was no folder passed for a file, and was opened on fsspec's one event loop.

## Fix

A pipe, socket or device in a folder or among a pattern's matches is refused by name, before anything is saved. One that the caller names is still read.

## Cost

One more `stat` for each file.

## Tests

`test_a_put_names_a_pipe_and_does_not_wait_for_it`, in `python/tests/test_paths.py`.
