# KE11: `restore` succeeded at the wrong time, or at nothing

**State:** fixed

## How it showed

`--at` took 09:00:00.25+09:00 for 09:00 in UTC. `restore -r` exited with 0 for a folder that never existed.

## Cause

The library that parses times skips whatever follows a plus. Nothing counted the listing's names.

## Fix

The offset is split off and applied, and any other ending is refused. A folder with no name, live or deleted, exits with 3.

## Cost

None.

## Tests

`a_time_is_taken_with_its_offset` in `restore.rs`, and `folders::restoring_a_folder_that_never_existed_fails` in `cli/tests/cluster`. Planted: `restore-ignores-an-offset`, `restore-succeeds-at-nothing`.
