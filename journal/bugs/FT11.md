# FT11: a failed task saved a part, if a thread closed what `fsspec.open` returned

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, testing the fixes to the Python package. It had `finally: await to_thread(opener.close)`.

## Cause

Only a file's `close` carried the exception to the closing thread, and `OpenFile.close` did not.

## Fix

It now does, as the text wrapper's does since [FP16](FP16.md).

## Cost

One more of fsspec's methods is wrapped.

## Tests

The cases `opener-in-thread` and `opener-in-own-thread` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
