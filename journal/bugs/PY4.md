# PY4: a writer was saved after another thread had discarded it

**State:** fixed

## How it showed

A model, testing the Python package, found it. `discard` returned, and the file was then committed.

## Cause

`discard` took no lock, and a write that was under way put the open upload back.

## Fix

`discard` takes the lock.

## Cost

It waits for that write.

## Tests

`test_a_writer_that_another_thread_discards_is_not_saved` in `python/tests/test_rules.py`.
