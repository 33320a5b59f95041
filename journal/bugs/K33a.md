# K33a: strangers can cut off the start of an S3 upload of unknown length

**State:** fixed

## How it showed

A signed PUT with `Transfer-Encoding: chunked` had sent its first byte when strangers filled the gateway's 1,000 places. Its connection was closed. Nothing was saved, and the client saw the failure.

## Cause

The fix of [K33](K33.md) displaces a connection that has shown no signature in 2 s. The gateway reads up to 1 MiB of such a body, to learn its length, before its S3 library checks the signature.
A connection that has signed an earlier request is safe.

## Fix

Before it reads such a body, the gateway shows the request's head alone to a second instance of the library, which has no operations (`s3/src/front/early.rs`). A valid signature keeps the connection.

## Cost

Such a request's signature is checked twice.

## Tests

`strangers_cut_off_no_slow_upload_of_unknown_length` in `cli/tests/cluster/s3.rs`. Planted: `connections-that-upload-from-a-pipe-are-displaced`.
