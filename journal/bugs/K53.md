# K53: a flaw of the gateway's S3 library let a signed request apply again

**State:** fixed

## How it showed

The documents admitted that the gateway lacks the fixes that s3s made after 0.14. Those releases need Rust 1.96, so their new tests were gone through by name, and 0.14's handling of signatures was read.

| 0.17 has tests of | here |
|---|---|
| signed headers that are not UTF-8 | **reachable:** see below |
| signed headers that are missing | a request that lacks one no longer matches its signature, and the gateway checks the two lengths that it adds |
| unsigned `x-amz-` headers, other algorithms, presigned URLs of over seven days | refused in `front/signed.rs` |
| forms, and Version 2 | refused there too |
| chunked bodies that are cut short, too long, or in huge chunks | `api/body.rs` checks the length, and `api/chunk_limit.rs` the chunks |
| limits on the bodies of custom routes | the one route is a copy, which reads no body |
| routing by `x-id` | `front/supported.rs` refuses a mismatch |
| regions and virtual hosts | the gateway takes any region, and no virtual hosts |
| control characters in XML, which it refuses to write | the gateway writes them, so a tool that asks for no `encoding-type=url` gets an error from its parser, and no wrong name |

Someone who had seen a signed delete sent it again within its 15 minutes, with a second `amz-sdk-invocation-id` whose value was not UTF-8. It deleted a file that had been saved since.

## Cause

s3s leaves such a value out when it checks the signature. The gateway read it in place of the signed one, so the call had no token. A second `x-amz-content-sha256` could likewise hide a chunked body from its limit.

## Fix

The gateway refuses a request in which a signed header, or the payload's hash, has a value that is not UTF-8. s3s was not upgraded. A space that is not ASCII did the same: [K53a](K53a.md).

## Cost

None. Such a header could never be signed validly.

## Tests

`s3::a_value_that_is_not_text_cannot_be_added_to_a_signed_header` in `cli/tests/cluster`. Planted: `s3-reads-a-header-that-the-signature-skips`.
