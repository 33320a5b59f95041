# UC1: a split took nearly full disks to 0, and their servers could not start again

**State:** fixed

## How it showed

A model found it while trying the fix of [AG6](AG6.md). Four members had 6 MB free, and an administrator split a ring whose map took 20 MB. All four stopped, and stopped again at each start. Release 0.3.0 does the same. This broke promises P40, P42 and P755.

## Cause

A child ring copies its nodes from its parent's archive in the background, and that copy never looked at the free space. The collectors of all related rings were off until it ended.

## Fix

The copy leaves half of the reserve. A primary then waits, and the child ring goes on reading its parent's nodes. A secondary leaves out what does not fit.

A copy that only waited would keep the collectors off for good. So while it lacks room they run, and each also marks what the checkpoints of the child rings use. If one of those is unknown, or a recovery has dropped it, nothing is deleted.

Refusing the split was rejected: a disk can fill after the order, and one member's disk should not decide for a ring.

## Cost

While a copy waits, each round of a related collector walks the child rings' maps too. The parent keeps the nodes that were already copied until the whole copy has ended, so a copy can take all the room above half the reserve. A parent that the server has left is not collected at all until then.

## Tests

`a_child_ring_without_room_copies_nothing_and_its_parent_collects_only_what_neither_uses` in `store/src/nodes/collector.rs`. A secondary's case, and a recovery during the wait, have no test. The simulator's disks have no such collector.
