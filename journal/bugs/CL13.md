# CL13: in a job, mode `x` raised `Conflict` for a deleted file

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

The early check read the job's stale view.

## Fix

It raises only after a fresh read.

## Cost

That read, on connections of its own.

## Tests

`test_mode_x_reports_no_conflict_on_a_stale_answer`, in `python/tests/test_paths.py`.
