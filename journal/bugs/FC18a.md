# FC18a: a watch deleted a file that was moved on by `ln` and `rm` before it could be saved

**State:** fixed

## How it showed

The model that fixed [FC18](FC18.md) foresaw it.

## Cause

Such a move has no paired notices, and nor has one by way of an unwatched folder. So it counted as a change that came after the delete.

## Fix

A new name of unknown origin counts as changed since its inode was born, or since the oldest change that waits, if that is later. So new temporary files hold back no delete.

## Cost

One `statx` for each new name while changes wait. It needs a file system that keeps times of birth, as ext4, XFS and Btrfs do.

## Tests

`sync::watching::a_file_keeps_its_old_name_while_it_waits_however_it_is_moved_on`. Planted: `a-second-link-counts-as-a-new-change`.
