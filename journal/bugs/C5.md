# C5: a leaver kept for ever the projects that had split off

**State:** narrowed

## How it showed

A server was replaced while it was down, and its ring split. It came back, deleted the lower half, and kept the upper.

## Cause

The purge took its range from the ring's newest committee, and the server had no replica of the child ring.

## Fix

With the fix of [B17](B17.md), it has one, which purges the child's range. A purge that left chunks to another ring is repeated if the server leaves that ring too.

One case is left, known only by reading: a joiner that never became a member, and whose ring split while it copied, keeps what it had copied of the upper half.

## Cost

That of B17.

## Tests

In `sim/tests/seats/leavers.rs`: `a_leaver_deletes_the_projects_of_a_ring_that_split_off`. The planted bug is `leaver-keeps-what-split-off`.
