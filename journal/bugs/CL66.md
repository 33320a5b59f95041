# CL66: in a shared folder, `sync` reported a `chmod` that had failed

**State:** fixed

## How it showed

A model found it, testing the commands as a user who did not own the local file. It stayed at 664, and her next upload put 664 back in Keel.

## Cause

`EPERM` is ignored, for the sake of disks that keep no permissions, and the record then notes the difference as agreed.

## Fix

If the permissions did not change and the file is someone else's, it is replaced, as one with other hard links is. If she may not replace it, the sync fails.

## Cost

The file is downloaded again, and becomes hers, as after any change of its bytes. A colleague's *folder* cannot be replaced. Its permissions still stay as they are with no word, and only `verify --local` and `diff` show that.

## Tests

`folders::mounts::a_sync_narrows_the_permissions_of_a_file_that_a_colleague_owns`. Planted: `a-failed-chmod-counts-as-done`.
