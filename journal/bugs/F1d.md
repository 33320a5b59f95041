# F1d: XML that is sent `aws-chunked` is refused

**State:** open

## How it showed

While [F1a](F1a.md) was attacked, XML was sent `aws-chunked` by hand, signed and unsigned. A bulk delete, a change of versioning, the creation of a bucket and the completion of an upload each got
400 `IncompleteBody`, or 411 if a length was missing. Nothing was applied. `docs/s3.md` lists such bodies as supported, and makes no exception for XML. No tool is known to send XML so.

## Cause

Once s3s has set out to decode a body, it takes the request's length for 0, and then compares the decoded XML with that.

## What would fix it

The gateway would have to decode such a body and check its chunks' signatures itself, or s3s would have to change. The gateway's checks of XML (`s3/src/api/xml.rs`, `s3/src/front/xml_limit.rs`) see the bytes before
they are decoded, and only if there is a `Content-Length`. They would have to see the decoded bytes and the trailer, or a chunk's edge could hide a CDATA section. It has not been tried.

## Tests

`xml_may_be_sent_aws_chunked` in `cli/tests/cluster/s3.rs` is expected to fail.
