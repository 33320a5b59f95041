# MT22: a mount saved Git's branch before its objects

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

Straight after each commit, `git log` failed at another site. After a kill, it went on failing.

## Cause

The objects were in new folders, which are held back for a second or more. The branch's rename was saved at once.

## Fix

Before a rename that Keel decides, every closed file and new folder is saved. A conflict's copy is left out, since one that can never be saved cannot be removed either.

## Cost

Such a rename waits for those saves, ends the holds of new folders, and fails while Keel refuses any closed file.

## Tests

`a_rename_is_not_saved_ahead_of_the_files_that_were_closed_before_it` in `mount/src/tests/renames.rs`.
