# FP19a: a file that a Dask worker never closed was dropped, and the program succeeded

**State:** narrowed. What is left is the known issue FP19b.

## How it showed

A model found it, as what [FP19](FP19.md)'s fix left. Its script stood in for Dask with a daemon process and a pipe.

## Cause

Only the workers had imported the package, and they send their results in ways that it did not check.

## What is fixed

- A file that a task of Dask's opens and drops fails that task, as in a pool. `_dask.py` wraps the worker's `handle_stimulus`.
- A worker of `multiprocessing` that has dropped a file puts [CL22b](CL22b.md)'s notice before each object that it sends through a pipe or a queue.

Both begin only once a file has been dropped, so a sound program runs neither.

## Cost

It goes by the events of `distributed` 2027.1, and no other release was tried. The package's tests now install that.

## What is open

A file that is still open when its task ends, or when a worker in no pool sends its last message. Failing the task would break sound programs ([FP18](FP18.md)). A notice would have to go in messages that are not known to reach the parent, in sound programs too, and Dask's program may be on another machine. The worker still warns, and exits with 1 unless it is killed. An `async def` task that drops a file is not failed either.

## Tests

`test_a_dropped_file_fails_its_own_task_of_dasks`, and the cases `daemon-*` of `test_a_parent_that_knows_nothing_of_keel_fails_unless_the_file_is_saved_in_the_end`, in `python/tests/test_closing.py`. `audit/bugs/FP19b.py` is expected to fail.
