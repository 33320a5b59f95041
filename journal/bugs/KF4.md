# KF4: a project with a name that S3 does not allow could not be copied from

**State:** fixed

## How it showed

`CopyObject` and `UploadPartCopy` from `my_lab` got 400.

## Cause

s3s applies S3's rules to the bucket in `x-amz-copy-source`, and has no setting for that.

## Fix

`front/detour.rs` takes such a request once s3s has checked its signature, checks its parameters, and passes it to a second service with a stand-in for the name. That avoids a fork of s3s.

## Cost

A second way into the operations, which only signed copies take.

## Tests

`s3::a_project_with_a_name_that_s3_does_not_allow_can_be_copied_from` in `cli/tests/cluster`. Planted: `s3-forwards-any-parameter`.
