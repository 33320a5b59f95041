# K26: a member that copies slowly collects nothing

**State:** open

## How it showed

A member whose link is slower than its ring's saves copies again and again, and its disk grows.

## Cause

A copy pins all of its ring's chunks until it ends.

## Fix

None yet. Since [C2](C2.md) the growth ends at the reserve, where the copy leaves the content out and so finishes.

## Cost

The member does not vote meanwhile.

## Tests

In `sim/tests/seats/full_disks.rs`: `a_member_whose_link_is_faster_than_its_ring_catches_up`, which is expected to fail. Two tries to show the disk's growth in the simulator did not show it.
