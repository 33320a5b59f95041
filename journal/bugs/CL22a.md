# CL22a: a worker's unsaved file passed unseen if only the workers used Keel

**State:** fixed, with [CL22b](CL22b.md)

## How it showed

A model found it, as what [CL22](CL22.md)'s fix left. The program exited with 0.

## Cause

A worker reported to a file of its parent's, and a parent that never imports the package has none.

## What is fixed

Such a file now does what an exception in the worker would do. A worker's exit code is 1. If its parent cannot be told, a pool's task fails if it has dropped a file that it opened.
Every pool sends the reason in place of a result that it could not send, so `_workers.py` raises from `Connection.send_bytes`. It wraps that and `os._exit`, only in a worker that has opened a writer.
A program that ignores its workers' exceptions and exit codes ignores this too.

## What was tried

A task also failed if it ended with a file open. That broke a sound log which an initializer opens and a `Finalize` closes ([FP18](FP18.md)), and was undone. At a task's end, nothing tells whether the file will be closed.

## Tests

`test_a_workers_unsaved_file_fails_a_parent_that_knows_nothing_of_keel`, in `python/tests/test_closing.py`.

## What else was weighed

- A `.pth` file would run in every program of the environment.
- A result that imports the package as it is unpickled would do so in one of the pool's threads, while another may fork. The new worker would inherit a held import lock.
