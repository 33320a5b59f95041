# UF8: in a private project, a move still stopped at the quota

**State:** fixed

## How it showed

A model found it, trying to break the fix of [PR2](PR2.md). The ring charged 270 bytes more for each file than the plan.

## Cause

The plan added up the versions as readers see them, and the ring the sealed ones.

## Fix

`Overhead` gives the difference from the format's own sizes. Reading each stored version would not do for a move from a plain project.

## Cost

Where the chunks end depends on the key, so a large file is taken as 3% larger, where it is about 2%.

## Tests

`a_plan_counts_what_encryption_adds`, in `cli/tests/cluster/plans.rs`. Its two quotas are 2% apart.
