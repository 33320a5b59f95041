# KM5a: a division between two quick splits loses room

**State:** fixed

## How it showed

In a test of the rules, a ring split, its quota was divided, and it split again before it had shed its first sibling's files. Its halves then had less room than it had had.

## Cause

After the second split each half gives up the room of all that it sheds. That is right for the files of its new sibling, but the older files' room was this ring's own since the division.

## Fix

Rule W13, as for [KH20e](KH20e.md). A file's path tells which split gave it away. Shedding it corrects the figures of that split and of each later one, and the ring gives up what its share loses by that.

## Cost

That of KH20e.

## Tests

`a_ring_that_splits_again_before_it_has_shed_what_a_division_counted_loses_no_room` in `execution/tests/execution/room.rs`. Planted: `w13-last-split-blamed-for-all-that-is-shed`.
