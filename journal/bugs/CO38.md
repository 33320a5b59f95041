# CO38: small files drove a primary with a very small disk to 0 bytes

**State:** fixed. A model found it, testing the core.

## How it showed

Files of 50 kB were saved until four disks of 200 MiB were full. One member ran out of space, stopped, and did not start again. Disks of 1 and 2 GiB did not run out.

## Cause

A quarter of such a disk's reserve is 5 MiB, and a small file is written twice, to the log and to a pack. A member just above that limit took a whole backlog of blocks. The free space that it looked at counted neither the store's queues, nor the writes of the same turn, nor the block itself.

## Fix

All three now count (`consensus/src/replica/disk_room.rs`, `Shared::space`). A member looks again just before it holds a block, since a worker checks several at once. A leader sizes its block by what is left.

The script showed the bug in 9 runs of 18 before, and in none of 8 after, on a busy machine. We did not try the three parts one by one.

## What else was tried

The tester's guess was that blocks are logged again in each view. A leader with an exhausted disk did propose the saves in its pool again, 33 times in 20 s, and now drops them. That did not cure the bug.

We built no file of ballast: every server would pay for it, and a member's own writes should not need it. So a disk that another program fills to the last byte still stops a server until space is freed.

## Tests

`a_burst_of_small_files_does_not_take_the_last_of_a_members_disk` and `a_leader_with_an_exhausted_disk_proposes_no_save_that_it_had_pooled` in `sim/tests/seats/full_disks.rs`, and `queued_writes_can_exhaust_a_disk` in `store/src/shared.rs`.
