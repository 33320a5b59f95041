# CL26c: a failed program saved a part, if its handler started a thread to close the file

**State:** narrowed. What is left is the known issue CL26d.

## How it showed

A model found it, as what [CL26b](CL26b.md)'s fix left: a `finally` that starts `Thread(target=lambda: file.close())`, and joins it.

## Cause

The new thread has no exception.

## What is fixed

A thread that a handler starts counts as a part of that handler, for the files that were open by then, and only while the handler runs. `_starts.py` wraps `Thread.start`.
This had been thought impossible, since pools start threads in handlers too, and those would refuse sound files for as long as they live. The two limits answer that.

## Cost

`Thread.start` is wrapped, and does nothing new outside a handler. An open file keeps such a handler's exception until it is closed, or a later one replaces that. A thread that an unrelated handler starts cannot `close` an older file until that handler ends. `commit` saves.

## What is open

- **An older thread that a queue tells to close.** The package sees one thread in a handler, and another that closes. So it does in [FP15](FP15.md)'s sound program. To tell them apart it would have to follow every queue, event and shared variable.
- **A new thread that closes after the handler has ended.** It looks like a worker that was started on demand, in an `except KeyError`.

## Tests

The cases `lambda-in-awaited-thread`, `lambda-in-another-pool`, `thread-outlives-handler` and `thread-older-than-the-file` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`. `lambda-in-own-thread` now closes once the handler has ended, and is expected to fail.
