# GW2: a large file could not be copied back from a snapshot through S3

**State:** fixed

## How it showed

A model, testing the gateway, copied 9 MiB from a snapshot to the same path. It got `ConditionalRequestConflict`, though nobody had written.

## Cause

`UploadPartCopy` took that for a copy of the object onto itself, and demanded that the snapshot's version still be the latest.

## Fix

A source in an earlier state is not the object itself, as `CopyObject` already knew.

## Cost

None.

## Tests

`s3::a_file_is_copied_back_from_a_snapshot_in_parts` in `cli/tests/cluster`.
