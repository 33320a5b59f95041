# DV6: no database could be saved where a split cut the names that begin like it

**State:** fixed

## How it showed

A model found it, trying to break the new rule. `cp -r` and `sync` exited with 4 for good.

## Cause

A database and its logs go as one publication, which needs one ring.

## Fix

There the database is deleted first, and saved last.

## Cost

A reader in between finds no database, and a kill in between leaves none until the next copy. Its earlier version is in the history.

## Tests

`a_database_and_its_log_are_saved_though_a_split_parts_them`, in `cli/tests/cluster/sync/databases.rs`.
