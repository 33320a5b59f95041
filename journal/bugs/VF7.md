# VF7: a database with a path of over 1,016 bytes could not be restored

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10](UP10.md). The command said that the path was too long.

## Cause

It looked up a log's name that is too long to exist.

## Fix

Such names are left out.

## Cost

None.

## Tests

`the_restore_of_one_database_costs_it_no_log`, in `cli/tests/cluster/plans.rs`.
