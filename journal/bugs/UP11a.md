# UP11a: racing syncs can still mix a database and a log, where no guard reaches

**State:** open

## How it showed

It is what the fix of [UP11](UP11.md) left. A model split a project between `x.db` and `x.db-wal`, and ran the same race. Both syncs exited with 0, and the download had rows that nobody ever had.

## Cause

A guard holds only within one ring, and a request has room for 32. Someone who may only add has no listing to guard. UP11's entry lists the cases, of which only the split was run.

## Fix

None was built. A bundle could keep each change's guards and check them when it is published, at a new level. Across rings, a split would have to keep a database with its logs.

## Tests

`audit/bugs/UP11a.sh`, which is expected to fail.
