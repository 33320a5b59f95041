# XF1: undoing a database's delete deleted the log that had just been restored

**State:** fixed

## How it showed

A model found it, trying to break the fix of [VF1](VF1.md). The log's commits were gone. No release has this.

## Cause

It took the logs of the moment before the database's delete, when the log was deleted already.

## Fix

That fix is undone: see [VF5](VF5.md).

## Tests

`the_restore_of_one_database_costs_it_no_log`, in `cli/tests/cluster/plans.rs`.
