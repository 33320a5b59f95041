# MT16: `sync FOLDER` succeeded though a change in it had been dropped

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

A save lost its name in a conflict, or a removal was refused. Two seconds later, `sync` of the mount succeeded.

## Cause

A change that ended badly gave its error only to those who were waiting at that moment.

## Fix

`Unreported` in `volume/sync.rs` keeps the error for the path and for each folder above it, until that one's next `fsync`. It follows renames. A new change of the file clears the file's own entry, and not the folders'.

Two more changes were dropped with no word, and now count: `rmdir` of a folder whose mode a colleague has set, and `chmod` of a folder that a colleague has removed.

As on Linux, the error was given once. The fix of [FM2](FM2.md) has replaced that, and `Unreported`.

## Cost

None that was measured.

## Tests

`a_conflict_that_is_over_fails_each_fsync_of_its_name_and_of_the_folders_above_until_it_is_dismissed` and `a_removal_that_was_refused_fails_the_next_fsync_of_its_folder` in `mount/src/tests/conflicts.rs`. Planted bug: `mount-fsync-forgets-a-failure-that-is-over`.
