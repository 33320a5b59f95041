# VF3: under a limit on versions, a move tore at the quota beside a file that had grown

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UF5](UF5.md). 511 files moved, and 90 stayed.

## Cause

The plan took a version that it pushes out to free its whole size. But the start that it shares with the next stays.

## Fix

The plan takes all of the project's shared bytes off what it counts on freeing.

## Cost

Near the quota, under such a limit, a move may be refused for another file's shared bytes.

## Tests

`a_plan_does_not_count_on_freeing_the_start_that_a_grown_file_shares`, in `cli/tests/cluster/plans.rs`.
