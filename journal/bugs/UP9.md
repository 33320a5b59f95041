# UP9: `cp` of a database from an earlier state left the newer log beside it

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

A database was copied from a snapshot, a time or a version over a crashed one. The log stayed, and SQLite replayed it over the older file.

## Cause

`cp` spared the destination's log if the source had one, and asked the project's present state.

## Fix

A folder goes by its listing, as [UP7](UP7.md) says. For a database that is named alone, the log must be in the state that is copied, and the database must be the latest there. [VP2](VP2.md) has the rule for an older one.

## Cost

One more read, if the destination has such a log.

## Tests

`a_database_from_an_earlier_state_keeps_no_later_log`, in `cli/tests/cluster/sync/databases.rs`.
