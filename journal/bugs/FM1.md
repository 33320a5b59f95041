# FM1: SQLite in WAL mode lost commits when two sites wrote

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

Two sites each inserted rows. Every command succeeded, and 55 of 396 rows were gone.

## Cause

A connection in WAL mode has only a shared lock on its database, which took no lease. A second site opened the log before it waited, and later replayed that old log over a newer database.

## Fix

A shared lock on SQLite's lock bytes needs the lease if the file's header says WAL mode. So the second site waits before it opens the log.

Leasing the database only once its `-shm` file is locked was weighed: the log is already open by then. A database whose header is encrypted is not recognized.

## Cost

A shared lock of SQLite reads 20 bytes. Opening a database in WAL mode takes one more lease.

## Tests

`a_shared_lock_on_a_database_in_wal_mode_keeps_other_sites_out` in `mount/src/tests/locks.rs`, with a planted bug.
