# FM10: two sites held one file's lock after a rename of its folder

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

One site locked `d/f`. Another ran `mv d e`, and got the lock of `e/f`.

## Cause

A lease is of a path, and follows only its own mount's renames.

## Fix

A rename waits up to 5 s while another mount has the lease of a file that would move, and then fails with `EBUSY`. That alone missed a lock that was taken between the check and the move.

So a folder's rename first takes the lease of its old name, and a lock that has taken its own lease looks for those of the folders above. Each writes before it reads, so one sees the other. The lock gives way and waits.

The rename of a single file takes no lease, and still has that window. A lease there would add two updates to every rename, and a name in `.keel-locks` that counts against the quota for good.

## Cost

A folder's rename takes two more updates and a round. A new lease takes a read at the user's site for each folder above it. If a mount is killed during a folder's rename and does not return, locks below both names wait for up to a minute.

## Tests

`another_site_cannot_rename_a_locked_file_or_its_folder` and `of_a_lock_and_another_sites_rename_of_its_folder_just_one_succeeds` in `mount/src/tests/locks.rs`, each with a planted bug.
