# FM17: another site could rename the folder above a lock in a new folder

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

One site ran `mkdir d/job` and locked `d/job/lock`. Another's `mv d e` succeeded.

## Cause

A rename asked only for the leases of the files that Keel listed. Since [FE2](FE2.md), a lock in a new folder does not save its file.

## Fix

Leases lie in folders that mirror their files' folders, and a rename lists those below its own. That one listing replaces a read for each file.

Saving the file at the lock was weighed, and is FE2 again. A lease on the nearest saved folder was weighed: two sites' jobs in `d/a` and `d/b` would exclude each other.

## Cost

A lease's name is 17 bytes longer for each folder above its file.

## Tests

`another_site_cannot_rename_the_folder_above_a_lock_in_a_new_folder` in `mount/src/tests/locks.rs`, with a planted bug.
