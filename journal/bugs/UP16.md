# UP16: a download of a database conflicted with its own change

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

A transaction was rolled back in PERSIST mode. The next download exited with 4, and held the marker back.

## Cause

The database had only a new time, which was a job of its own. That moved its stamp, and the log's job needs the listed one.

## Fix

If a download copies a log, it copies a database with new attributes in the same step.

## Cost

Such a database is fetched again.

## Tests

`a_download_takes_a_databases_new_time_together_with_its_new_log`, in `cli/tests/cluster/sync/databases.rs`.
