# FP33: under gevent, `import keel` prints two tracebacks at every exit

**State:** ended by the rule that [closing saves](../closing-saves.md). What follows was written before that.

## How it showed

A model found it, testing the fixes to the Python package. The save and the exit code are right.

## Cause

[FP24](FP24.md)'s callback writes to a `threading.local`. gevent replaces that class with one that raises in the exit's collection.

## What was weighed

With the interpreter's own class, all greenlets would share a collection's mark, and one's sound `close` could pass for a destructor's. Removing the callback in an exit handler would bring FP24 back for the handlers that run later. Both are worse, and so is FP24.

## Tests

`test_the_exit_is_quiet_under_gevent`, in `python/tests/test_closing.py`, is expected to fail. It stands in for gevent's class.
