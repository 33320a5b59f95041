# KE3: `sync` replaced a local file that existed nowhere else

**State:** fixed

## How it showed

Two people made a file of one name. `sync` replaced the one with the earlier time and exited with 0, even after it had reported that name as a conflict.

## Cause

For a name that the record lacked, the later time won.

## Fix

`sync` now has one rule, in `sync/judge.rs`: it replaces or deletes a file only if a sync has seen those very bytes on both sides, and the source has not gone back.
Keeping the times for a first sync was rejected: a record is missing too after a lost profile, a moved folder or a reused name.

## Cost

A first sync onto an outdated copy reports conflicts, and needs `--force`. The record has a new format, and an old one is not found.

## Tests

`sync::a_file_that_no_sync_has_copied_is_never_replaced` and `sync::a_first_sync_deletes_nothing` in `cli/tests/cluster`. `sync_model` no longer arranges the times to avoid
this case. Planted: `sync-replaces-a-stranger`, `sync-deletes-an-addition`.

## Attacked

It held, by reading and in `sync_model`. `sync::everyday_work_on_two_copies_meets_no_conflict` shows that edits, renames, rotated logs, deletes and links pass between two people with no conflict.
