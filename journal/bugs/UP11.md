# UP11: two racing syncs left one writer's database beside the other's log

**State:** fixed in part. What is left is [UP11a](UP11a.md).

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

One folder had changed a database's file, and another only its log. One sync landed during the other's uploads. Both exited with 0, and a download had rows that nobody ever had.

## Cause

A database's job had conditions only on the names that it changed.

## Fix

The parts that it leaves alone are guards (rule X7): each must still be the listed version, or absent. They are checked when the change is saved or staged, and again by the request that publishes its bundle. A publication reads them once it has begun. `cp -r` guards the logs that it has found absent.

## Cost

A request has room for 32 guards. So past the first 16 SQLite databases of one pass, or 10 of DuckDB, a guard is checked only when it is staged, and a rival has until the bundle is published. That time has no uploads in it.

There is no guard on a name in another ring, for a sync of someone who may only add, or for a database without a log whose source is in Keel.

## Tests

`of_two_syncs_that_race_with_different_parts_of_a_database_one_conflicts`, in `cli/tests/cluster/sync/databases.rs`.
