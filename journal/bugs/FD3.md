# FD3: sound Python programs failed

**State:** fixed

## How it showed

A model found it, trying to break the fix of [PY2](PY2.md).

## Cause

That fix distrusted every destructor and every handler, even one in which the file was opened.

## Fix

- A destructor that was already running at the open does not count.
- A cached file is saved if the program's own `with` ended without an exception.
- A dropped file that is then written anew no longer fails the program.
- In a transaction, the transaction decides.

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, cases `destructor`, `handler`, `second-try` and `transaction`.
