# FP29: Dask's successful retry failed, because of its first attempt's file

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. The failed attempt's file was collected during the retry, which had saved it whole.

## Cause

[FP19a](FP19a.md)'s fix kept its checks by the task's key, which attempts share.

## Fix

A check has its attempt's number, and does not count against a later attempt.

## Limits

The worker still warns of the dropped file, and counts it for the exit code unless it is written anew afterwards.

## Tests

`test_dasks_retry_does_not_fail_for_the_first_attempts_file`, in `python/tests/test_closing.py`.
