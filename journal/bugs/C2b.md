# C2b: a server that keeps up stores its state whatever the free space

**State:** open

## How it showed

By reading, while fixing [C2a](C2a.md). In the test, a member with no space at all stores the name of an empty file that the others have saved.

## Cause

A member executes every block that brings no content, and a follower every block. Their checkpoints and the log take what they need.

## Fix

None. The member could refuse such blocks as it does those with content. But it would then be behind for good, and could neither vote on the deletes that would free its disk, nor collect after them.
On a disk that is full of content, which is the usual case, that is worse than the bug.

## Cost

A server whose disk is much smaller than those of a quorum can stop with a full disk. It loses nothing, and starts again once there is room.

## Tests

`a_member_with_no_space_at_all_stores_no_more_names` in `sim/tests/seats/full_disks.rs`, which is expected to fail.
