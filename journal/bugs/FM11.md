# FM11: `(flock 9; ...) 9> lock` made `sync` fail

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

At two sites, about 8 of 30 syncs failed with `ESTALE`, though all the work was saved.

## Cause

The shell's truncation set the lock file's time before the lock was held. That change lost to the other site's, and counted as dropped.

## Fix

If only the time of an empty file loses to another's save, and a lock on that file was asked for, the change counts as having come first.

## Cost

Such a time is dropped with no notice.

## Tests

`truncating_a_lock_file_before_ones_turn_fails_no_sync` in `mount/src/tests/locks.rs`, with a planted bug.
