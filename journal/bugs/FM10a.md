# FM10a: a lock and another site's rename of that file both succeeded

**State:** fixed

**Found by:** a model, fixing FM10.

## How it showed

One site locked `f` just as another ran `mv f g`. The second then got the lock of `g`.

## Cause

A file's rename looked for a lease and then moved, with nothing to stop a lock in between.

## Fix

It first takes a lease for moving, which a new lock looks for, as with [folders](FM10.md). Files share 256 such leases by the checksum of their paths.

Taking the file's own lease was weighed: each of `rsync`'s temporary names would count against the quota twice, for good. One lease for each folder was weighed: all sites' renames there would take turns, and starve its locks. Giving the lease up after the call was tried, and dropped: a snapshot just after `mv` could have held it.

Moving a lock's round ahead of its look for renames was tried by mistake. A whole rename fits between the two, and FM10's test found that.

## Cost

A file's rename takes two more updates, so about twice as long. If a mount is killed during one, other mounts' renames and locks of one path in 256 wait for up to a minute.

## Tests

`of_a_lock_and_another_sites_rename_of_its_file_just_one_succeeds` in `mount/src/tests/locks.rs`, with a planted bug.
