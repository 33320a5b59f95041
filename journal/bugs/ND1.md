# ND1: a sync put an old log beside a database that it left alone

**State:** fixed

**Found by:** a model, testing the rules on order and on databases.

## How it showed

A downloaded SQLite database gained 200 rows, and was closed. The next download called it a conflict, and fetched the missing log again. SQLite replayed that, and the only copy of those rows was gone.

## Cause

[PU4](PU4.md)'s fix tied a log to its database only where the source lacked the log.

## Fix

A plan that lacks any part of a database changes no part of it (`Databases` in `pair/logs.rs`). That covers both directions, every reason to leave a name alone, and a log in conflict under a newer database.

The parts are still separate jobs, so one can fail after another has arrived (PU4a). Making a log's job wait for its database's could deadlock in a watch, where either may have the earlier place. It was not built.

## Cost

The header is read only if a part is left alone and another would change.

## Tests

Two in `sync::databases`, whose names end in `left_alone`.
