# FP13: a failed transaction dropped what another thread saved with `open`

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. A thread's `to_csv` returned while another thread was in a transaction, which then failed. The file never existed.

## Cause

fsspec gives all threads one instance of an asynchronous file system, and the transaction belonged to that.

## Fix

A transaction belongs to the context that starts it: its thread or task, and the tasks and `to_thread` calls that those start.

## Cost

A plain pool that works for the transaction now saves at once, as `pipe` does ([CL11](CL11.md)), unless its jobs run in `contextvars.copy_context()`.

## What else was weighed

Refusing other threads would fail sound programs. An instance for each thread would still drop the files of threads that share one.

## Tests

`test_a_failed_transaction_leaves_another_threads_save` and `test_each_thread_has_its_own_transaction_and_shares_it_with_its_tasks`, in `python/tests/test_several_updates.py`.
