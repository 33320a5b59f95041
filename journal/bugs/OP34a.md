# OP34a: a ring whose only backups were on removed servers could not be recovered

**State:** fixed. The files come back by `keel admin salvage`, and not by `recover`.

## Cause

A backup counted only if a listed server could start on it. A catalog that has survived never lists a removed server again, since its key may have been stolen.

## Fix

[Salvage](../salvaging-a-folder.md) needs no server. The certificates prove the state, whoever has kept it. The ring itself still does not come back from those backups.

## Tests

`a_folder_gives_every_confirmed_save_and_stays_as_it_is` in `cli/tests/cluster/salvage.rs`, which runs with every server off.
