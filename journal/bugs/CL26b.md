# CL26b: a failed program saved a part, if a pool closed its file through a lambda or a wrapper

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, as what [CL26a](CL26a.md)'s fix left.

## Cause

`close` was looked up in the pool's thread, which has no exception.

## What is fixed

A job that a handler gives to a `ThreadPoolExecutor` counts as a part of that handler. That covers `to_thread` and `run_in_executor`. `_jobs.py` wraps `submit`, which does nothing new outside a handler.
This follows what caused the close. So it spares a writer that only idles in a handler, which the guess of [FP15](FP15.md) did not. It also spares a file that was opened after the job was submitted. Sparing one whose first bytes the job wrote was a mistake ([FP23](FP23.md)).

## Cost

A sound program that has a pool close an older file from an unrelated handler now gets that exception, as it would in one thread. `commit` still saves, and so does `with` on a binary file.

## What is open

A lambda in a thread of the program's own, or of another kind of pool. No fix is possible where a queue tells a waiting thread to close: the package sees the same calls and states as in FP15's sound program.
Letting a new thread inherit its starter's exception was weighed. Pools start threads in handlers too, and those would then refuse sound files for as long as they live.

## Tests

The cases `lambda-in-thread`, `lambda-in-pool`, `openers-lambda`, `plain-text-in-thread`, `handlers-jobs` and `job-older-than-the-file` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`. `lambda-in-own-thread` is expected to fail.
