# UP13: a watch sent a marker without a database that was only being read

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

A dashboard queried finished databases in WAL mode. For 9 of 15 jobs, `done` was saved before the first version of its database.

## Cause

A reader makes an empty `-wal` and a `-shm`, and removes them. A listed log that had gone failed the whole database, as one that is being rewritten.

## Fix

An empty log is as good as none. One that was listed empty and has gone is saved empty, and so is an index that cannot be read in one state. A new mode, owner or link of any part is no write: the database is then read a second time, and must be the same.

## Cost

Keel may keep an empty `-wal` and `-shm` until the next round or sync.

## Tests

`a_database_whose_reader_ends_during_a_pass_goes_with_its_marker`, in `cli/tests/cluster/sync/live.rs`.
