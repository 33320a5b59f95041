# FP22: a failed transaction saved what pandas, Arrow or DuckDB wrote in it

**State:** fixed

## How it showed

A model found it, testing a fix of [FP13](FP13.md). `to_parquet` with `partition_cols` saved every partition of a transaction that failed. No release had it.

## Cause

That fix bound a transaction to its `contextvars` context. Those libraries open files in threads of C++'s, which have none.

## Fix

It was undone. A transaction holds back what `open` writes in any thread.

## Tests

`test_a_transaction_holds_back_what_a_librarys_threads_write`, in `python/tests/test_several_updates.py`.
