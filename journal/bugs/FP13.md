# FP13: a failed transaction drops what another thread saved with `open`

**State:** open

## How it showed

A model found it, testing the fixes to the Python package. A thread's `to_csv` returned while another thread was in a transaction, which then failed. The file never existed.

## Cause

fsspec gives all threads one instance of an asynchronous file system, and the transaction belongs to that.

## What is fixed

`pipe`, `put` and mappers save at once again, since [CL11](CL11.md)'s fix is undone.

## What is open

`open`. A pool that works for the transaction makes the same calls as a thread that knows nothing of it. Binding the transaction to its thread would make a failed transaction save the pool's files, and refusing other threads would fail such sound programs. A program can give its transaction an instance of its own, with `skip_instance_cache=True`.

## Tests

`test_a_failed_transaction_leaves_another_threads_save`, in `python/tests/test_several_updates.py`: `pipe` passes, and `write_text` is expected to fail.

## A fix that was taken back

7521acf7 bound a transaction to its context. A model then found FP22: Arrow and DuckDB open files in threads of their own, so a failed transaction saved what they wrote. That is worse, so the commit was undone. It also had a fix of FT10, which had held, and can be taken again by itself.
