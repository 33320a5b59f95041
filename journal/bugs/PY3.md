# PY3: after Ctrl-C, `fs.rm` went on in the background

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

fsspec's `sync` leaves its task running, and its batches leave theirs, even after an error.

## Fix

`wait_for` cancels the task when its thread is interrupted or times out. `together` ends its calls with it, and after an error begins no more, and waits for those under way.

## Cost

None.

## Tests

`test_an_interrupt_ends_the_call_in_the_background_too`, in `python/tests/test_paths.py`.
