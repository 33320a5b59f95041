# VF1: restoring a database deleted the log of that very time

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10](UP10.md). It restored a log, and then its database to the same time. The commits of that time were gone.

## Cause

That fix deleted every live log. It asked only what is there now, and not what the database had then.

## Fix

The restore of one file touches no log again: see [VF5](VF5.md).

## Tests

`the_restore_of_one_database_costs_it_no_log`, in `cli/tests/cluster/plans.rs`.
