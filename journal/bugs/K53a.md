# K53a: a no-break space let a signed request apply again

**State:** fixed

## How it showed

In an attack on the fix of [K53](K53.md). Someone who had seen a signed delete sent it again, with U+00A0 after its `amz-sdk-invocation-id`. It deleted a file that had been saved since.

## Cause

s3s trims every space of Unicode before it checks a signature, so that still matched. The gateway reads only ASCII in that header, so the call had no token. A signed `x-amz-trailer` was read in the same way.

## Fix

The gateway refuses a signed header that has a space which is not ASCII.

This protects only a client that signs the call's id. boto3 1.43 does not, so whoever sees one of its requests can send it again without the id, for 15 minutes, as in S3. P73 covers only attempts that have the id, and HTTPS is the defence.

## Cost

Metadata with such a space must be encoded, as RFC 2047 has it.

## Tests

`s3::a_space_that_is_not_ascii_cannot_be_added_to_a_signed_header` in `cli/tests/cluster`. Planted: `s3-reads-a-space-that-the-signature-trims`.
Changing a signed request's length or framing broke nothing: `s3::a_body_cannot_be_swapped_for_one_of_another_length_than_was_signed`.
