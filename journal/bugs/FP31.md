# FP31: a transaction in an `ExitStack`, and an exit handler's `with`, save after a failure

**State:** not fixed, and now one of the manual's limits: the program asked for the save. What follows was written under the rule that [closing saves](../closing-saves.md) has replaced.

## How it showed

A model found it, testing the fixes to the Python package. `finally: stack.close()` committed a failed `fs.transaction`. After a crash, an exit handler's `with file` saved part of a binary file. Its third program, with `sys.exit`, is the known issue CL56a.

## Cause

`__exit__` is given no cause in either. Distrusting it is what [CL55](CL55.md)'s attempt did, and that dropped sound programs' files.

## Tests

The cases `transaction-in-a-stack` and `block-in-an-exit-handler` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, are expected to fail.
