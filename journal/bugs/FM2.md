# FM2: SQLite used up the error that `sync FOLDER` should have given

**State:** partly fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A job's save lost its name, and the job then made one SQLite commit in that folder. `sync FOLDER` succeeded.

## Cause

The error went to whoever synced first. SQLite syncs its folder, and ignores the result.

## Fix

A process that holds a lock of `fcntl` is told once, and does not use the error up.

Any other process that syncs the folder first still does, as another job's `sync` would. Keeping the error for every new process would fail each `sync` until the mount ends. That needs a way for the user to dismiss it.

## Cost

None unless there is such an error.

## Tests

`a_database_that_syncs_its_folder_leaves_the_error_for_others` in `mount/src/tests/locks.rs`, with a planted bug.
