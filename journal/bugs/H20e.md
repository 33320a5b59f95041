# H20e: a split during the division of a quota lets a project exceed it

**State:** open

## How it showed

In a test of the rules, a ring split into halves of 450 and 50 bytes, and then took a quota of 600 bytes that had been divided before the split. The smaller half saved 250 bytes more, so the project held 750.

## Cause

Such a split halves the share ([H20c](H20c.md)), whatever each half holds. The larger half keeps what it has, and the smaller may still fill its share. By reading, a cap has the same flaw.

## Fix

None was tried. Neither half knows what the other holds. Giving one half no share would bring back H20c. A command that is not killed divides a quota again, which ends the excess room.

## Cost

None. Nothing is lost, and the excess is at most what the halves already held beyond their shares.

## Tests

`halves_that_share_a_division_from_before_their_split_stay_within_the_quota` in `execution/tests/execution/splits.rs`, which is expected to fail.
