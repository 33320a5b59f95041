# TL2: `sync --checksum` of a large folder found a damaged file, and said nothing

**State:** fixed

**Found by:** a model, testing [a sync in steps](../a-sync-in-steps.md).

## How it showed

One byte had rotted in a download of 31,000 files. The command exited with 0.

## Cause

A step leaves its errors for the last plan to find again. That plan looks only at names whose stamp or version is not as recorded.

## Fix

After an error, each name that the step has not found to be the same stays among the bookmark's others.

## Cost

Those files are read once more.

## Tests

`a_checksum_in_steps_reports_a_file_whose_stamp_hides_its_damage`, in `cli/tests/cluster/sync/steps.rs`.
