# FP16: a failed task saved a part, if a thread closed a text file of `fsspec.open`

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. It had `finally: await to_thread(file.close)`.

## Cause

fsspec's own text wrapper did not carry the exception to the thread that closed it.

## Fix

`_open_files.py` wraps `OpenFile.__enter__`, and gives the wrapper over a writer of Keel's a `close` that carries the exception in whose handler it was taken. Taking it does nothing unless it is called. The form `lambda: file.close()` is [CL26a](CL26a.md), which is open.

## Cost

One more of fsspec's methods is wrapped.

## Tests

The cases `fsspecs-text-in-thread`, `sound-fsspecs-text-in-thread` and `idle-writer-and-wrapper` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
