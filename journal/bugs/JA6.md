# JA6: a program that has a file open loses what it writes after a sync has replaced that file

**State:** no bug

## Where it came from

A model, reading the journal, found it under "Still open" in [syncing-a-folder](../syncing-a-folder.md). That list is older than the rule that a sync destroys no last copy.

## How we know

A shell held a synced file open to append. A new version was saved, `keel sync` ran, and the shell then wrote. What it wrote was still in the folder, with 00a1d654 and with later code.
`a_file_that_a_program_has_open_to_write_is_neither_replaced_nor_deleted` in `cli/tests/cluster/sync.rs` demands that.

This says nothing of `keel cp`, which is told to replace the file.
