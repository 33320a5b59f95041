# KC5: a leaver kept for ever the projects that had split off

**State:** fixed

## How it showed

A server was replaced while it was down, and its ring split. It came back, deleted the lower half, and kept the upper.

## Cause

The purge took its range from the ring's newest committee, and the server had no replica of the child ring.

## Fix

With the fix of [B17](B17.md), it has one, which purges the child's range. A purge that left chunks to another ring is repeated if the server leaves that ring too.

## Cost

That of B17.

## Tests

In `sim/tests/seats/leavers.rs`: `a_leaver_deletes_the_projects_of_a_ring_that_split_off`. The planted bug is `leaver-keeps-what-split-off`.

## Attacked

A joiner whose ring split before it had its seat kept what it had copied of the upper half. It now opens a replica of the child ring too, which purges that range. That was not enough: the purge left the chunks to the parent, whose state
had not reached the split yet. So a purge is also repeated when the ring to which it left chunks splits.
The test is `a_joiner_whose_ring_splits_deletes_what_it_had_copied`, and the planted bugs are `joiner-keeps-what-split-off` and `purge-is-left-to-a-ring-that-has-split`.

That repeated purge could run before the child ring's chunks were pinned: see [KC5a](KC5a.md).
