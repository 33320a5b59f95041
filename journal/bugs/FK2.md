# FK2: a revoked user's refused `project recover` undid a removal

**State:** fixed

## How it showed

A model found it, testing the fixes of OP33 and OP38 together. The command exited with 6, and the removed project was back.

## Cause

The recovery key restored the project before its maker was checked. A closed project does not show its keyring, so the maker cannot be known earlier.

## Fix

`project recover` restores a removed project only for an enrolled user, as `project restore` does. That check was the client's, until [OP38a](OP38a.md) made it the ring's.

## Cost

One read of the catalog.

## Tests

`a_removed_project_outlives_its_owners_key` in `cli/tests/cluster/closed.rs`.
