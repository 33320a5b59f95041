# C2a: a ring's state is written whatever the free space

**State:** open

## How it showed

By reading, while fixing [C2](C2.md). The test shows a server whose disk is exhausted copying a state all the same.

## Cause

Rule X3 bounds chunks only. The nodes of a copy, checkpoints and the log take what they need.

## Fix

None yet. A member must have the newest state to collect anything, so it cannot simply stop at the reserve. A joiner could wait, but a copy that pauses takes its source for slow.

## Cost

A state that is larger than the free space, or names and metadata that use up the last quarter of the reserve, still stop the server.

## Tests

In `sim/tests/seats/full_disks.rs`: `a_joiner_with_no_space_at_all_copies_no_state`, which is expected to fail.
