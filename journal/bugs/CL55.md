# CL55: a failed program saved part of a binary file that an `ExitStack` closed

**State:** fixed

## How it showed

A model found it, testing the Python package. `finally: stack.close()` replaced the good version with a part.

## Cause

`ExitStack.close` tells each file that its block has ended well. The writer then excused every exception that was being handled.

## Fix

It excuses only those that were being handled when the block began. Text and compressed files excused none.

## Cost

A block that begins outside a handler and ends soundly within one now raises, as it did for a text file. That takes a generator that is finished in a handler, or an `ExitStack` in which a later entry swallows the exception.

## Tests

The cases `stack-closed`, `stack-in-pool`, `sound-stack` and `block-in-a-handler` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
