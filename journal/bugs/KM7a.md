# KM7a: an upload that paused lost its chunks, in a project within its bound

**State:** fixed

## How it showed

Under a quota of 60 MB, an upload of 15 MB paused for two minutes. Another user saved 58 MB twice, and the paused upload's chunks were collected.

## Cause

The fix for [KM7](KM7.md) ended leases as soon as a member's running count reached the bound. That count still included the first 58 MB, which had been saved.

## Fix

A count at the bound only starts a scan. Leases are ended by a second scan, which follows at once if the first has found the project at its bound.

## Cost

One more scan before abandoned uploads make way.

## Tests

`an_upload_that_pauses_loses_nothing_while_its_project_is_within_the_bound` in `sim/tests/seats/full_disks.rs`, and the planted bug `unsaved-uploads-end-on-an-old-count`.
