# TL3: a sync of two changes went in several steps, and saved a marker without its output

**State:** fixed

**Found by:** a model, testing [a sync in steps](../a-sync-in-steps.md).

## How it showed

After a `chmod -R` of 31,000 files, the marker was saved 4 s before its output. With a conflict at the output, it was saved alone.

## Cause

The steps counted the names that had to be read, and not the changes.

## Fix

A name whose two sides have one size is compared first, 10,000 at a time, by a plan that only notes what is the same. The steps count what is left. If that is one step and a file has changed since the sifting, all of it goes with the last plan.

## Cost

A changed file that has kept its size is compared twice.

## Tests

`a_few_changes_are_one_step_however_many_files_must_be_read`, in `cli/tests/cluster/sync/steps.rs`.
