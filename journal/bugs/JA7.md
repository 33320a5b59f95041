# JA7: a first sync overwrites newer permissions

**State:** no bug

## Where it came from

A model, reading the journal, found it under "Still open" in [syncing-a-folder](../syncing-a-folder.md). That list is older than the rule that a sync leaves alone a different file which no sync has copied.

## How we know

A folder went up by `cp -r`. A file in a copy of it got mode 600, and a first sync to that copy followed. The mode stayed, with 00a1d654 and with later code.
`a_first_sync_does_not_undo_a_newer_change_of_permissions` in `cli/tests/cluster/sync.rs` demands that.
