# VP3: a database that kept being touched stopped a whole watch

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP12](UP12.md). A database of 150 MB got a `touch` every 0.2 s. After 90 s the watch had saved nothing of its folder.

## Cause

A database that was only touched while it was read repeated the round, without limit.

## Fix

The job asks the notices which parts were only touched, and reads the database again, letting those have a new time. It goes if the notices then still tell of no write to them. The database's bytes are compared with a second reading, as after a new mode.

## Cost

A touched database is read up to three more times, and waits twice for the notices.

## Tests

`a_watch_saves_a_database_that_keeps_being_touched`, in `cli/tests/cluster/sync/databases.rs`.
