# FP13: a failed transaction drops what another thread saved with `open`

**State:** ended by the rule that [closing saves](../closing-saves.md). What follows was written before that.

## How it showed

A model found it, testing the fixes to the Python package. A thread's `to_csv` returned while another thread was in a transaction, which then failed. The file never existed.

## Cause

fsspec gives all threads one instance of an asynchronous file system, and the transaction belongs to that.

## What is fixed

- `pipe`, `put` and mappers save at once again, since [CL11](CL11.md)'s fix is undone.
- A transaction knows the files of its own `contextvars` context, which covers `to_thread` and Dask's threads. If it drops any other, it names that in a warning. If Python started the file's thread, the program also exits with 1, unless it writes the file anew.
- A transaction that succeeded used to save the part that another thread had written so far. It now leaves that file to be saved when it is closed.

## Cost

A program that catches a failed transaction, for which a plain pool had written files, exits with 1. Its jobs can run in `contextvars.copy_context()`.

## Why the file is still dropped

The bug's script submits its job inside the transaction. A pool that works for the transaction makes the very same calls, and the manual promises to hold its files back. `close` can only save, hold or refuse:

| choice | result |
|---|---|
| save | Built in 7521acf7, and undone. A failed transaction saved what Arrow and DuckDB wrote ([FP22](FP22.md)). Sparing their threads would still leave every plain pool. |
| refuse | Every transaction that uses a plain pool would fail, and so would a thread that only runs beside one, even if it succeeds. |
| hold | The bug. It is now reported. |

An instance for each thread would spare a thread that names `keel://` itself. But a pool of `to_csv` calls that works for the transaction does that too. A program can give its transaction an instance of its own, with `skip_instance_cache=True`.

## Tests

In `python/tests/test_several_updates.py`: `test_a_failed_transaction_drops_no_other_threads_file_in_silence` and `test_a_transaction_saves_no_part_of_a_file_that_another_thread_is_writing`. Of `test_a_failed_transaction_leaves_another_threads_save`, `write_text` is expected to fail.
