# VP1: `restore -r` left out the log of a database that had just been restored

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10a](UP10a.md). A folder was deleted, its database restored, and then the rest. The log's commits were gone.

## Cause

The restored database was a later save, so the log counted as spent.

## Fix

A log is spent only if the database's bytes differ from those that it lay beside.

## Cost

One more read for such a log.

## Tests

`the_restore_of_one_database_costs_it_no_log`, in `cli/tests/cluster/plans.rs`.
