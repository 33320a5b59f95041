# KF1: S3 operations that the gateway did not know ran as a put or a delete

**State:** fixed

## How it showed

boto3's `rename_object` and `update_object_encryption` got 200, and replaced the object's bytes. `delete_object_annotation` erased a version, and
`delete_bucket_metadata_configuration` removed a project.

## Cause

s3s takes a request that it does not know for the plain operation of its method. The gateway refused only the names that it knew to be bad.

## Fix

`s3/src/front/supported.rs` lists what each operation takes, of URL parameters and of `x-amz-` headers, and refuses the rest. An `x-id` must name the operation
that would run. `Content-Range` is refused too, since a put of a range would replace the whole object.

## Cost

A tool that sends something unknown, which was ignored, now gets `NotImplemented`. One such is a checksum in a presigned URL, which nothing checked.

## Tests

`s3::an_operation_takes_only_the_parameters_and_headers_that_it_implements` in `cli/tests/cluster`, and `s3/tests/test_every_operation.py`, which sends every
operation of botocore's model. Planted: `s3-takes-any-parameter`, `s3-takes-any-header`.

## Attacked

It held against empty and malformed version ids, upload ids and conditions, keys such as `/k` and `d/../k`, and the moves, syncs and clean-ups of `aws` and `rclone` on awkward names.
`aws s3 mv --recursive s3://b/q s3://b/q/` does delete each large file: it copies the file onto itself in parts, and then sends a plain delete of it. The gateway does what it is asked, and the history keeps the file.
