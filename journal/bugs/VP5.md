# VP5: of two racing `cp -r --if-absent`, one added none of its absent files

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP8](UP8.md). Two jobs copied a database of one name into one folder. When the one with a log won, the other's own file was held back.

## Cause

The loser's save had the guard that the log is absent ([UP11](UP11.md)). The ring checks guards before the condition, so it never said that the database was there. The request that publishes the bundle also carried the guards of jobs that had staged nothing.

## Fix

When a guard fails under `--if-absent`, the copy looks whether the database is there, which holds nothing back. A bundle is published without the guards of jobs that failed.

## Cost

One read after such a refusal. Someone who may not read the name is still held back, and must copy again.

## Tests

`a_database_that_a_rival_has_just_added_holds_no_absent_file_back`, in `cli/tests/cluster/sync/databases.rs`.
