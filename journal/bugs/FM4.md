# FM4: a lock's next holder missed saves in a folder that both had made

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

Two sites ran `mkdir -p out`, and appended to `out/log` under a lock. One line went to a conflict copy.

## Cause

A new folder's names are decided locally while it is held, and a lease ended no hold.

## Fix

Taking a lease ends the hold of each new folder that Keel has too. Ending all holds was weighed: a draft would then be renamed as a saved folder, as in [FM5](FM5.md).

## Cost

For each lease, a read at the user's site for each outermost new folder.

## Tests

`a_locks_next_holder_sees_the_saves_in_a_folder_that_both_have_made` in `mount/src/tests/locks.rs`, with a planted bug.
