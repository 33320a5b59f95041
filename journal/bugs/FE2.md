# FE2: after one lock in a new folder, a kill split its rename

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A job filled `draft`, locked one file, and renamed the folder. After a kill, Keel kept 1,245 files in `draft` and 255 in `final`. With no kill, the rename needed twice the folder's size in quota.

## Cause

A lock saved its file, and its end saved every closed one. The folder was then moved in parts, and the journal had no record of that.

## Fix

The move of every saved folder is now in the journal before its first request (`volume/moves.rs`). That request decides. If it has applied, this mount or the next moves the rest. If it is in doubt and has not applied, the old marker is saved again, so that it never can. A file that a colleague saves during the call goes along. One that is saved while the move lies broken stays, with a notice: it may belong to a new folder of the old name.

A lock in a new folder still takes its lease, but saves nothing. The lease lasts until the folder is saved. If a site that waits for the lock has saved its own empty file by then, the holder's replaces that.

Finishing a move that had not begun was weighed: a mount could then rename a folder days after the call had failed. Keeping a lock in a new folder local was weighed: two sites that run `mkdir -p out; flock out/lock` would both get it.

A rename elsewhere in the mount still saves a new folder first, as [MT22](MT22.md) demands. Its rename then counts against the quota as any move does.

## Cost

A saved folder's rename syncs a file on the journal's disk, with about 100 bytes for each file. A site that waits for a lock in a folder that both have just made may wait until the holder saves it, which is a minute at most.

## Tests

`a_kill_leaves_a_saved_folder_whole_under_one_of_its_names`, the two after it, and `a_request_that_applies_long_after_its_rename_has_failed_splits_no_folder` in `mount/src/tests/renames.rs`. `a_lock_saves_nothing_of_a_new_folder_under_its_old_name` and the one after it in `locks.rs`. Four planted bugs name them.
