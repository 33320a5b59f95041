# M5a: a division between two quick splits loses room

**State:** open

## How it showed

In a test of the rules, a ring split, its quota was divided, and it split again before it had shed its first sibling's files. Its halves then had less room than it had had.

## Cause

After the second split each half gives up the room of all that it sheds. That is right for the files of its new sibling, but the older files' room was this ring's own since the division.

## Fix

None. A ring would have to know, for each file that it sheds, which split gave it away. A ring sheds 2,048 entries a second, so the window is short unless the project is huge. Setting the quota again brings the room back.

## Cost

None.

## Tests

`a_ring_that_splits_again_before_it_has_shed_what_a_division_counted_loses_no_room` in `execution/tests/execution/room.rs`, which is expected to fail.
