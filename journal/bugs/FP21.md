# FP21: an error that means no change still followed one

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. `rm([file, folder])` deleted the file, and raised `IsADirectoryError`.

## Cause

`as_one_call` caught only `keel.Error`, and the `pipe` of `simplecache` ran outside it.

## Fix

It catches every `OSError`, and that `pipe` runs within it.

## Cost

An error of the local disk in the middle of a `put` becomes `Incomplete` too.

## Tests

`test_a_caches_pipe_and_a_folders_error_say_what_was_changed`, in `python/tests/test_caches.py`.
