# VP1: `restore -r` left out the log of a database that had just been restored

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10a](UP10a.md). A folder was deleted, its database restored, and then the rest. The log's commits were gone.

## Cause

The restored database was a later save, so the log counted as spent.

## Fix

A log is spent only if the database's bytes differ from those that it lay beside. And by [VF1](VF1.md) the database brings its log back itself.

## Cost

One more read for such a log.

## Tests

`a_restored_database_gets_the_logs_of_its_own_time`, in `cli/tests/cluster/plans.rs`.
