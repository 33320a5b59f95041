# CL51: a failed `COPY` of DuckDB's replaced whole files with parts

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, testing the Python package. One bad row cut each CSV of a repeated export short, and left each Parquet file empty.

## Cause

DuckDB closes a failed query's files from C++, before Python has any exception.

## Fix

The machine's stack tells: it closes those through `AbortWrite`, and sound ones through `Close`. Such a file is discarded with a warning, and the program gets DuckDB's own error.
`std::uncaught_exceptions` was tried too. It is 0 in both cases.

## Cost

One more `backtrace` for each close, in a program that has imported DuckDB.

## Limits

It goes by a symbol of DuckDB 2.0.1. No other release was tried.

## What is open

[CL51a](CL51a.md).

## Tests

`test_a_failed_query_of_duckdbs_saves_nothing`, in `python/tests/test_closing.py`.
