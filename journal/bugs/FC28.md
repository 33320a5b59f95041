# FC28: the next job's container still replaced the last job's results

**State:** narrowed

## How it showed

A model found it, trying to break [CL39](CL39.md)'s fix. Each job had a new scratch folder, which got the last one's inode.

## Cause

A bound folder was known by its inode's number alone.

## Fix

Its time of birth counts too.

One case is left: the first sync ran with no bind mount, and the next has another folder of that disk bound there. Its record looks like an earlier release's, which must go on working.

## Cost

One more `statx` for each folder of a listing.

## Tests

`folders::mounts::a_new_folder_with_a_removed_ones_inode_is_another_mount`. Planted: `a-reused-inode-is-the-same-mount`.
