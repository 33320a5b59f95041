# CL26a: a failed program saved a part, if another thread closed its file

**State:** fixed

## How it showed

A model found it, as what [CL26](CL26.md)'s fix left: `finally: await to_thread(file.close)`.

## Cause

`close` looked only at its own thread's exception.

## Fix

`Handover`, in `_closing.py`, follows a file between threads and tasks.

- `close` is a property. Whoever takes it in a handler leaves that exception with the file.
- For a lambda or a wrapper, the closer asks the thread or task that wrote last whether a function that wrote the file is handling a new exception. If that author took `close` earlier, with no exception, it is not asked.

A close still saves if nobody is handling an exception by then, as after `except: pass`, or if neither the last writer nor a taker of `close` has failed. Sound programs make the very same calls.

## Cost

A write of two characters took 6.1 µs, against 3.6, on a loaded machine.
A sound program is refused if it leaves a wrapper's close to another thread, and at that moment handles an unrelated exception in a function that wrote the file. It then gets a warning and exits with 1.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, cases `close-in-thread`, `lambda-in-thread`, `wrapper-in-thread`, `close-in-pool` and `lambda-in-pool`. The sound programs are `later-failure`, `failure-beside-the-author` and those that begin with `sound`.

## What else was weighed

- Asking every thread would fail a pool's sound writers while the main thread logs another's error.
- The first try missed wrappers: they write their last bytes as they close, which made the closer the author.
