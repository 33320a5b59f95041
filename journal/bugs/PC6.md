# PC6: `CreateBucket` succeeded, and dropped the tags that it was given

**State:** fixed

## How it showed

A model, checking the promises, created a bucket with tags through boto3.

## Cause

s3s passes over any XML element that it does not know. The gateway checked only headers and parameters.

## Fix

Every XML body is compared with a list of the elements that the gateway reads. Any other is `NotImplemented`.

## Cost

An XML body is parsed twice.

## Tests

`s3::an_element_that_is_not_implemented_is_refused_and_changes_nothing` in `cli/tests/cluster`. Planted: `s3-skips-an-unknown-element`.
