# B17: a split soon after a move let the leaver delete the upper half

**State:** fixed

## How it showed

A file rested on a leaver's receipt while two members were still fetching it. The ring split, the file went to the child ring, the lower half had all its content, and the leaver deleted everything.

## Cause

The leaver applied rule M3 to its own ring alone, whose range had shrunk, and deleted by project.

## Fix

A former member opens a replica of each ring that splits off, as a member does. That replica pins its range, applies M2 and M3 for itself, and purges its own range. A restart finds the same rings again in the logged epochs.
A heartbeat from an epoch that the leaver has not heard of does not count, since that epoch may have begun with a split.

Refusing to split until the leaver has gone was the other way. It would have let one lost file stop a ring from ever splitting.

## Cost

A former member has an idle replica for each later split of its rings, and lists it in its reports. Until each has let it go, it collects nothing in the projects that they touch.

## Tests

In `sim/tests/seats/leavers.rs`: `the_leaver_keeps_its_copy_though_the_ring_splits` and `a_leaver_that_missed_the_splits_serves_their_rings_and_then_deletes_everything`. The planted bugs are `leaver-deletes-what-split-off` and `leaver-deletes-on-the-word-of-one-half`.

## Attacked

It held when a former member came back after three splits and left again after three more, and when its child rings were recovered while it was down. Each time the operator was released, and the leaver's disk was emptied.
Both are tests in `sim/tests/seats/leavers.rs` now.
