# UF1: `restore -r` still stopped half way at the quota

**State:** fixed

## How it showed

A model found it, trying to break the fix of [PR2](PR2.md). With 300 kB left, 718 of 1,000 small files came back.

## Cause

A delete is free while it is the latest, and counts once a save makes it old. The plan's sum left that out.

## Fix

The plan lists each version that it would make, with what that replaces, and adds them up as `plan_replacement` does.

## Cost

32 bytes more for each file of a plan.

## Tests

`a_plan_counts_the_deletes_that_it_makes_old`, in `cli/tests/cluster/plans.rs`.
