# CL10: enabling S3's versioning hid a project's history

**State:** fixed

## How it showed

A model, testing the gateway, enabled versioning in a project that `keel` had made. `rclone --s3-version-at` then left out each file that had been saved since that time.

## Cause

The history was shown only while versioning had never been set.

## Fix

The versions from before versioning stay listed and readable, under their numbers. The `null` version is S3's own, so that it can still be erased.

A file whose S3 versions have all been erased shows no history. Its newest old version would otherwise pass for the current one.

## Cost

A tool that deletes every version that it sees gets `InvalidRequest` for those, as it did before versioning was set.

## Tests

`s3::history::enabling_versioning_hides_none_of_the_history` in `cli/tests/cluster`. Planted: `s3-versioning-hides-the-history`.
