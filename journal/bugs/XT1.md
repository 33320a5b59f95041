# XT1: `sync` left DuckDB's second log beside a newer database

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

A job was killed during a checkpoint, twice, with a sync after each. The download had the rows 1 2 2 3.

## Cause

The list of logs had only `.wal` for DuckDB. So `.wal.checkpoint` was an ordinary file, which stayed. The mount had a copy of that list.

## Fix

One list, in `keel/src/raw/databases.rs`, serves the copies and the mount. It has `.wal.checkpoint` and `.wal.recovery`.

## Cost

None.

## Tests

`each_old_log_of_duckdb_goes_with_its_database`, in `cli/tests/cluster/sync/databases.rs`. `python/tests/test_live_folders.py` fails if a real database leaves a name that is not on the list.
