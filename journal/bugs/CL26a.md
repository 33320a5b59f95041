# CL26a: a failed program saved a part, if another thread closed its file

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, as what [CL26](CL26.md)'s fix left: `finally: await to_thread(file.close)`.

## Cause

`close` looked only at its own thread's exception.

## What is fixed

`close` is a property. Whoever takes it in a handler leaves that exception with the file, in `Handover`.

## What is open

A `close` that is looked up in the other thread, as by `lambda: file.close()` or by a wrapper that is not Keel's.

## What was tried

The closer asked the thread or task that wrote last whether it was handling a new exception. That caught lambdas and wrappers, but discarded the file of a sound writer that idles in `except queue.Empty` ([FP15](FP15.md)), and was undone. The two programs make the same calls, in the same states.
Asking every thread would fail still more sound programs.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`: `close-in-thread` and `close-in-pool` pass, and the cases in `KNOWN` are expected to fail.
