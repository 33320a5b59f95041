# US6: a watch saved a SQLite database beside its old log

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

A logger kept a database open in WAL mode, and a checkpoint came just before a scan. The round saved the file and not its log. A download then had half a transaction, and `integrity_check` passed.

## Cause

`companions` led from `-shm` to the database, and not on to `-wal`. No notice tells of `-shm`, so it always went in a scan, and took the database along. The log, which still waited, was taken out of both listings.

## Fix

[A database is one thing](../a-database-is-one-thing.md). Each name leads to all the names of its database.

## Cost

A round looks up seven names for each that has changed, where it looked up five.

## Tests

`a_scan_takes_no_database_without_its_log`, in `cli/tests/cluster/sync/databases.rs`. `python/tests/test_live_folders.py` opens every saved state of real databases.
