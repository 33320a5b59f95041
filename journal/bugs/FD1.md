# FD1: a failed program saved a part, if a destructor in C closed its file

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, trying to break the fix of [PY2](PY2.md), with a gzip stream of pyarrow and a cache's text file.

## Cause

A close counted as a destructor's only if a `__del__` was on the stack.

## Fix

It also counts if a frame is at an instruction that calls nothing, such as the end of an `except`. Code runs there only because a reference was dropped.
A destructor in C that runs under a call, as in `streams.clear()`, or at a function's return, is [FD1a](FD1a.md).

## Cost

Opening a writer walks the stack once.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, cases `dropped-gzip` and `dropped-cache`.
