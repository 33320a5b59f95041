# FE4: SQLite in WAL mode used up its own program's error

**State:** fixed

**Found by:** a model, testing the fix of FM2.

## How it showed

A program's save lost its name. It committed to a database in that folder, and its own `fsync` of the folder then succeeded.

## Cause

A process with a lock of `fcntl` was told once, and SQLite's sync was that once.

## Fix

That of [FM2](FM2.md): no `fsync` uses a failure up.

## Cost

See FM2.

## Tests

`a_database_that_syncs_its_folder_leaves_the_error_for_others` in `mount/src/tests/locks.rs`.
