# CL66: in a shared folder, `sync` reported a `chmod` that had failed

**State:** fixed

## How it showed

A model found it, testing the commands as a user who did not own the local file. It stayed at 664, and her next upload put 664 back in Keel.

## Cause

`EPERM` is ignored, for the sake of disks that keep no permissions, and the record then notes the difference as agreed.

## Fix

If the permissions did not change, and a new file there would have another owner, the sync fails for that file and records nothing. On a disk that keeps no owners, a new file has the same one, so that works as before.

The first fix replaced the file, as for one with other hard links. That was [FC38](FC38.md).

## Cost

Such a sync exits with 1 until the owner acts, or the file is removed. A colleague's *folder* is still passed over with no word: that is [FC37](FC37.md).

## Tests

`folders::mounts::a_sync_that_cannot_narrow_a_colleagues_file_says_so`. Planted: `a-failed-chmod-counts-as-done`.
