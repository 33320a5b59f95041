# CL55: a failed program saves part of a binary file that an `ExitStack` closes

**State:** not fixed, and now one of the manual's limits: the program asked for the save. What follows was written under the rule that [closing saves](../closing-saves.md) has replaced.

## How it showed

A model found it, testing the Python package. `finally: stack.close()` replaced the good version with a part.

## Cause

`ExitStack.close` tells each file that its block has ended well. The writer then excuses every exception that is being handled.

## The attempt that failed

9cd3a546 excused only those that were being handled when the block began. That dropped sound programs' whole files, some with exit code 0 ([FP25](FP25.md)), so it was undone.

Distrusting only an `ExitStack` would not do. click 8.1 ends every successful command by raising an exception, and calls `ExitStack.close` while that is being handled. The package sees the same calls as in this bug.

## Tests

The cases `stack-closed` and `stack-in-pool` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, are expected to fail.
