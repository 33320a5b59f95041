# KC2b: a server that keeps up stores its state whatever the free space

**State:** fixed

## How it showed

By reading, while fixing [KC2a](KC2a.md). In the test, a member with no space at all stores the name of an empty file that the others have saved.

## Cause

A member executes every block that brings no content, and a follower every block. Their checkpoints and the log take what they need.

## The first attempt

None. The member could refuse such blocks as it does those with content. But it would then be behind for good, and could neither vote on the deletes that would free its disk, nor collect after them.
On a disk that is full of content, which is the usual case, that is worse than the bug.

## Fix

With a quarter of its reserve left, a member passes over every block that adds a name, and pools no such request. That replaces the check for new content, and also covers moves, staged changes and new multipart uploads.
A follower with as little room begins a copy, which waits for more.
The fear above was too dark: such a member copies the state, and so learns of deletes, until a thirty-second of the reserve is left. Only then is it behind for good, which is [KC2c](KC2c.md).

## Cost

Such a member also falls behind at an empty file or a large one, where it used to vote. Deletes, S3's delete markers among them, and owners' changes are still stored whatever the room. So is the catalog on a follower.

## Tests

`a_member_with_no_space_at_all_stores_no_more_names` in `sim/tests/seats/full_disks.rs`, unchanged. `names_and_metadata_do_not_stop_a_member_with_a_small_disk` in `cli/tests/cluster/large_files.rs` saves over 30 MiB of names while one member has 16 MiB free on a tmpfs.

That test passed once, and then found that the member could stop after all. A copy looked at the free space, but not at the nodes that had arrived or were queued, which can be several MiB. Both count now.
The margin was 1.25 MiB there, and is 64 MiB on a disk of 20 GiB or more. The test, made to wait 30 s more, then found the member stopped again. Its log had been 5 MiB into a segment of 16, and idle rings go on writing to it.
So a segment is now at most a quarter of the margin. Nobody has checked that the index stays within so small a margin for hours.
