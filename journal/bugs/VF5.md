# VF5: an old version of a deleted database came back beside its later log

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10](UP10.md). A download had rows that the database never held.

## Cause

That fix passed over a deleted file, to suit the undoing of a delete.

## Fix

[VF1](VF1.md)'s rule covers it. A folder's restore that fails elsewhere still holds back its deletes, logs too, and names them.

## Cost

None.

## Tests

`a_restored_database_gets_the_logs_of_its_own_time`, in `cli/tests/cluster/plans.rs`.
