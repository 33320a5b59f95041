# KQ8: an S3 key that was too long got 503 after 10 s

**State:** fixed

## How it showed

An object's key gets 400. But a listing's prefix, marker or delimiter of several KiB got 503 after 10 s.

## Cause

Servers do not answer a query of over 4 KiB, and the client sent it and waited.

## Fix

The client refuses such a query itself, by the same limit.

## Cost

None.

## Tests

`s3::a_key_that_is_too_long_is_refused_as_such` in `cli/tests/cluster`. Planted: `s3-refuses-a-long-query-as-an-outage`.
