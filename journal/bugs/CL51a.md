# CL51a: a failed `COPY` with `PER_THREAD_OUTPUT` saves the file of a thread that had finished

**State:** not fixed, and now one of the manual's limits: the tool asked for the save. What follows was written under the rule that [closing saves](../closing-saves.md) has replaced.

## How it showed

A model found it, as what [CL51](CL51.md)'s fix left.

## Cause

A thread that runs out of rows closes its file soundly, and another may fail later.

## Why no fix is possible in the package

Every call of DuckDB 2.0.1 to the file system was traced, with the machine's stack at each close, for an export of two threads.

- The finished thread's close has the same bytes and the same nearest callers, whether the query then succeeds or fails. The file is that thread's whole output.
- No call marks the end of a query that succeeds. So a close that held its file back would never learn when to save it.
- After a failure, DuckDB deletes the finished files that are new, and leaves those that replaced older ones. On a local disk the failed query had replaced both files.

## What else was weighed

The last of a folder's open files could save or discard them all. But nothing tells which query a file belongs to. Of two queries into one folder, one could return before its file is saved, and lose it when the other fails. That is worse.

`with fs.transaction` around the query does tell its end. In the trace, it kept both old files.

## Tests

`audit/bugs/CL51a.py` is expected to fail.
