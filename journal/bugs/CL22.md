# CL22: a worker's unclosed file was dropped, and the program exited with 0

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

Workers end by `os._exit`, and pools ignore their codes.

## Fix

A worker of `multiprocessing` appends to a file in its parent's memory, which the parent reads as it ends. That file exists once the parent has imported `keel`, or used `keel://`.
[CL22a](CL22a.md) has the case in which only the workers have.

## Cost

One descriptor for each process.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, for each way of starting workers.

## What else was weighed

- Saving a dropped file if no exception seems to have passed. An exception that is unwinding cannot be seen from a destructor, so this would save parts.
- Ending the worker. `Pool.map` then waits for good.
- Raising at the next call, through `sys.setprofile`. It lands in the pool's own code, with any result.
