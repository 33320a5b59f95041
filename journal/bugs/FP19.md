# FP19: a worker's unsaved file passes with exit code 0 in Dask

**State:** narrowed. [FP19a](FP19a.md) has the rest.

## How it showed

A model found it, testing the fixes to the Python package. It also showed in nested pools, and under a fork server that preloads `keel`.

## Cause

A worker that found any process's file of reports checked no results, though a middle worker or a fork server tells nobody. Dask sends results by its own sockets.

## What is fixed

A dropped file fails its task unless the worker reports straight to the main program.

## Tests

`test_a_dropped_file_fails_its_task_under_another_worker_or_a_fork_server`, in `python/tests/test_closing.py`.
