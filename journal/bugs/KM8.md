# KM8: a bulk delete that did not match its checksum was carried out

**State:** fixed

## How it showed

A request's signed `Content-MD5` was that of a list which named `a1`. The body named `a2`, and the gateway deleted `a2`.

## Cause

s3s hands over only the parsed list, and digests were checked only for objects and parts.

## Fix

The gateway keeps a copy of every XML body as s3s reads it, and compares it with each digest before the operation begins. The `x-amz-checksum-` header that completes an upload is the object's, so there only `Content-MD5` is compared.

## Cost

An XML body is in memory twice. Not measured.

## Tests

`s3::a_bulk_delete_that_does_not_match_its_checksum_deletes_nothing` in `cli/tests/cluster`. Planted: `s3-ignores-the-digest-of-xml`.

## Attacked

It held, by reading. Every supported operation that takes XML names a bucket or is a `POST`, so its body is copied. s3s refuses XML that is `aws-chunked`, or longer than its stated length, so a body with no length cannot escape the copy.
