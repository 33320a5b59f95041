# UP8: `cp -r --if-absent` saved nothing beside an open database that Keel had

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

Keel had the database without a log. The copy tried for 40 s, exited with 5, and added none of the absent files.

## Cause

The logs were staged while the database conflicted. The bundle went on, and had more changes than the pass counted.

## Fix

Under `--if-absent` the database is staged first, and its logs only if it is absent. If only a log is there, that is a conflict which holds the copy back.

## Cost

A round trip for each log of a new database.

## Tests

`a_database_that_is_there_holds_no_absent_file_back_and_gets_no_log`, in `cli/tests/cluster/sync/databases.rs`.
