# KC2a: a copy of a ring's state was written whatever the free space

**State:** narrowed

## How it showed

By reading, while fixing [KC2](KC2.md). A server whose disk was exhausted copied a state all the same.

## Cause

Rule X3 bounded chunks only. The nodes of a copy, checkpoints and the log took what they needed.

## Fix

A copy stops asking for nodes before the disk is full, says so in the log, and begins a new round once there is room. It asks nobody meanwhile, so it takes no source for slow.
A server without a seat stops at half the reserve, so that its other rings go on. A member needs the newest state to collect anything, and so goes on to a thirty-second of the reserve, as does a copy of the catalog.

With a quarter of the reserve left, a member pools no save, where it used to refuse only those that carry content. So names and metadata no longer fill a ring's disks to the end, if those are alike.
A server that keeps up by blocks still stores every state, which is [KC2b](KC2b.md).

## Cost

A member with under 64 MiB free no longer tries a copy that might have fitted, and waits until someone frees space, which is [KC2c](KC2c.md). A secondary with under 1 GiB free copies no state. Both figures are less on a disk of under 20 GiB.
Nodes that are queued for the disk are not counted, so on a very small disk a copy can still overshoot. An exhausted leader is now replaced for any save that it refuses.

## Tests

In `sim/tests/seats/full_disks.rs`: `a_joiner_with_no_space_at_all_copies_no_state`, `a_member_with_no_space_at_all_copies_the_state_only_once_it_has_some` and `saves_without_content_do_not_take_the_last_of_the_disks`.
The planted bugs are `full-disk-takes-a-state` and `full-disk-takes-names`. The storms of `cargo xtask sim --faults full-disks` fill disks amid all other faults.
With real servers, `a_member_whose_disk_fills_stays_up_and_catches_up_once_there_is_room` in `cli/tests/cluster/large_files.rs` fills a disk with content, where it may mount one.
