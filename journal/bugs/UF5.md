# UF5: under a limit on versions, a move still stopped at the quota

**State:** fixed

## How it showed

A model found it, trying to break the fix of [PR2](PR2.md). 6 MB were renamed with 4 MB left, and ended up in two folders: beside another file's history, beside a snapshot, and in a mount.

## Cause

The plan guessed that all old versions might go, and that no snapshot keeps what a limit of 0 drops. It counted nothing for what a replacement frees.

## Fix

If the plan does not fit as it is, it reads each path's history, and counts only the versions that it would push out and that are later than the last snapshot. A mount counts on no version going while there is a snapshot.

## Cost

Two reads for each file, only under such a limit and near the quota. There a mount may refuse a large rename of files that are newer than every snapshot.

## Tests

`a_plan_counts_on_only_those_versions_going_that_it_pushes_out`, in `cli/tests/cluster/plans.rs`. No test has the mount's case.
