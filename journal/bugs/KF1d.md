# KF1d: XML that is sent `aws-chunked` is refused

**State:** fixed

## How it showed

While [KF1a](KF1a.md) was attacked, XML was sent `aws-chunked` by hand, signed and unsigned. A bulk delete, a change of versioning, the creation of a bucket and the completion of an upload each got
400 `IncompleteBody`, or 411 if a length was missing. Nothing was applied. `docs/use/s3.md` lists such bodies as supported, and makes no exception for XML. No tool is known to send XML so.

## Cause

Once s3s has set out to decode a body, it takes the request's length for 0, and then compares the decoded XML with that.

## Fix

Such a request first goes to a service that has no operations. There s3s checks its signature, and puts its decoder around the body, which checks each chunk's signature and the trailer's. The request then goes on as a plain one,
with the decoded length (`s3/src/front/chunked_xml.rs`). So the budget, the count of tags, the digests and the search for CDATA all apply to the decoded XML, and nothing is read before the request has its share of the budget.

The XML must have exactly its signed length, since s3s misses a body that is cut off before its first chunk. It must match the checksum that is announced for its trailer. The encoded body may be longer than the XML by an eighth and 32 KiB,
and is gathered in one buffer, so neither one huge chunk nor many tiny ones take more memory than that.

XML with no `x-amz-decoded-content-length` still gets 411, on purpose: its share of the budget is not known. S3 demands that header too.

## Cost

Such XML is copied twice more. Long XML in signed chunks of under about 700 bytes is refused, where S3 asks for 8 KiB.

## Tests

In `cli/tests/cluster/s3.rs`: `xml_may_be_sent_aws_chunked`, `xml_in_chunks_applies_only_if_all_of_it_is_signed` and `xml_in_chunks_must_match_its_trailer_and_stay_near_its_length`. Planted: the three `s3-chunked-xml-` bugs.
