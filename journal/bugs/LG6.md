# LG6: a rename left its lock behind

**State:** fixed. A model found it.

## Cause

After another's save the lock was on an old inode, and a rename took the new name's lease only for the inode that it moved. And a move that left right behind a save took no lease of its new name at all.

## Fix

A rename goes by the lock's name, and the old inode's lock follows. A locked file's move waits for the lease.

## Tests

`a_lock_follows_its_name_whatever_was_saved_there`.
