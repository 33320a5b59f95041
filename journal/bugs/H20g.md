# H20g: a division by figures that are out of date lets a project exceed its limit

**State:** open

## How it showed

By reading, and then in a test of the rules. A quota of 50 bytes was divided equally between two empty rings. Before that arrived, one of them saved 50 bytes under the old quota. The other then saved 25.

## Cause

Whoever sets a limit divides it by the ledgers that she has just read. A ring may have grown since. Or both halves of a split may still count each other's files, so that the project looks over its limit and is divided in proportion.
A ring that holds more than its new share cannot take that from the others.

## Fix

None. No ring can know of another's excess without waiting for it. So a fix needs two steps: every ring stops growing and reports, and only then is the room given out. A project would then take no saves while one of its rings is down.

## Cost

None. Nothing is lost, the excess is what one ring held beyond its share, and setting the limit again ends it.

## Tests

`a_ring_that_grows_while_a_quota_is_divided_leaves_the_project_within_it` in `execution/tests/execution/room.rs`, which is expected to fail.
