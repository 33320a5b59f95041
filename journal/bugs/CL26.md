# CL26: a failed `open_files` through a cache saved a part

**State:** narrowed

## How it showed

A model found it, testing the Python package.

## Cause

`put` knew only one of the two ways in which a cache calls it.

## Fix

`finished_cache_files` knows both.
The second case is open, as CL26a: `finally: await to_thread(file.close)`. The closing thread has no exception, and nothing leads from it to the task that has. `with` is safe there.

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, case `open-files`.
