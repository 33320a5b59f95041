# XT2: a watch saved half of an open SQLite transaction without its journal

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

A large INSERT began while the watch uploaded the database. The first version lacked 100 of 150,000 committed rows.

## Cause

The database was read as a growing file. The uncommitted pages lay ahead of the first reading, so both readings agreed. A new journal was looked for only if the file had changed *before* the reading.

## Fix

[A database is one thing](../a-database-is-one-thing.md). After the last reading its stamp must be the one from before the first.

## Cost

A database that is written during every upload is not saved until it pauses. One that had changed within 2 s of its listing is read once more.

## Tests

`a_watch_saves_no_page_of_a_transaction_without_its_journal`, in `cli/tests/cluster/sync/databases.rs`. `python/tests/test_live_folders.py` opens every saved state of real databases.
