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

Its fourth case, a file that a transaction's program never closes, is no bug: saving it was [FP1](FP1.md). The transaction now fails before it has saved any file.

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, cases `destructor`, `handler`, and `second-try`.
