# FM2: another program used up the error that `sync FOLDER` should have given

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A job's save lost its name. SQLite, or another job's `sync`, then synced that folder. The job's own `sync FOLDER` succeeded.

## Cause

The error went to whoever synced first. SQLite syncs its folder, and ignores the result.

## Fix

No `fsync` uses a failure up. It stands until the user removes the conflict's copy, renames that in its folder, runs `keel pending --dismiss`, or unmounts. Each failure is a file in the journal (`journal/failures.rs`), so a kill does not end it either.

The first fix spared the error only from a process that held a lock of `fcntl`. That left every other process, and [FE4](FE4.md), and is deleted. Telling only the writer's session or process group was weighed: two jobs of one script share both. Ending the failure at the file's next change was weighed: a job that appends twice would hide the loss of its first line. Letting a plain `keel pending` dismiss was weighed: a monitor would then use the error up.

## Cost

After a conflict, a program that checks the `fsync` of a folder above it fails until someone acts, even if its own files are saved. `fsync` of its files is not affected. There is one new flag.

## Tests

`a_conflict_that_is_over_fails_each_fsync_of_its_name_and_of_the_folders_above_until_it_is_dismissed` and `a_conflict_fails_its_folders_fsync_through_later_saves_and_kills_until_its_copy_is_dealt_with` in `mount/src/tests/conflicts.rs`. Planted bugs: `mount-lets-sqlite-use-up-an-error` and `mount-forgets-a-failure-at-a-kill`.
