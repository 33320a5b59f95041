# FC28: the next job's container still replaced the last job's results

**State:** fixed

## How it showed

A model found it, trying to break [CL39](CL39.md)'s fix. Each job had a new scratch folder, which got the last one's inode. Or the first job ran on the host, and the next had another folder of that disk bound at its path.

## Cause

A bound folder was known by its inode's number alone, and one that was not bound only by its disk.

## Fix

A bound folder's time of birth counts too. Where nothing is bound, the record has half of the top folder's hash. That matters only once something is bound there: the same top passes, and any other folder is a conflict. So a folder that is simply made anew still syncs.

## Cost

One more `statx` for each folder of a listing. A subfolder that is newly bound onto itself needs `--yes` once. An earlier release's record lacks the hash until its next sync.

## Tests

`a_new_folder_with_a_removed_ones_inode_is_another_mount` and `a_folder_that_is_bound_over_a_synced_one_replaces_nothing`, in `folders::mounts`. Planted: `a-reused-inode-is-the-same-mount`, `any-bound-folder-passes-for-the-hosts`.
