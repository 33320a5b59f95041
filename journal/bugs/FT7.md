# FT7: after a folder's rename, an unread version was replaced with no copy

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

Una read `draft/f`, and Bob saved it. She renamed `draft` to `final`, and wrote `final/f`. His bytes were only in the history.

## Cause

What programs had read followed a rename node by node. Bob's save had taken the file's node out of the tree, as the kernel's forgetting it would have.

## Fix

All that is known below the old path moves to the new one (`mount/src/basis.rs`). If a rename may have applied in part, both paths keep it. [The rule](../the-basis-of-an-overwrite.md) was rewritten with it.

## Cost

The mount keeps the path of each file that has been opened, where it kept a checksum.

## Tests

`an_unread_version_is_kept_after_its_folders_rename_even_if_that_was_cut_short` in `mount/src/tests/overwrites.rs`, with a planted bug.
