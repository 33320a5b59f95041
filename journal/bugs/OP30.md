# OP30: a backup that was copied file by file restored nothing

**State:** fixed for folders of format 11. The files come back by `keel admin salvage`, and not by `recover`.

## Cause

The copy reached `checkpoints`, `index` and `log` a minute after `nodes`. They named a root that the copied nodes lacked. The nodes had whole earlier states, but each checkpoint replaces the last, so nothing named or proved those.

## Fix

Each checkpoint's certificate is also appended to its ring's nodes, and [salvage](../salvaging-a-folder.md) takes the newest whole state that has one. An earlier release wrote none, so such a backup of its folders still gives nothing.

## Tests

`a_backup_of_only_nodes_and_packs_gives_its_files_if_their_certificates_are_true` in `cli/tests/cluster/salvage.rs`.
