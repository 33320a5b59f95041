# DV5: `keel cp -` left an old log beside a new database

**State:** fixed

## How it showed

A model found it, trying to break the new rule. A download then had one row of two.

## Cause

Only a file's header was looked at, and a stream has none until it is read.

## Fix

A stream of whole pages is not saved beside a log. `mv` onto a database still leaves its log, as on a disk.

## Cost

Such a stream takes three more reads.

## Tests

`a_log_that_an_earlier_sync_left_goes_though_its_database_is_the_same`, in `cli/tests/cluster/sync/databases.rs`.
