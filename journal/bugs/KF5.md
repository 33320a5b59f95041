# KF5: names changed on their way through XML

**State:** fixed

## How it showed

A listing showed `Icon\r` as `Icon\n`, which did not exist. A bulk delete of `report<![CDATA[&notes]]>` deleted `report`.

## Cause

s3s writes a carriage return raw, which every XML parser reads as a line feed. It skips CDATA sections when it parses.

## Fix

The gateway escapes carriage returns in every reply but an object's bytes, and refuses XML that has a CDATA section.

## Cost

A client that sends CDATA gets `MalformedXML`. No AWS SDK does.

## Tests

`s3::a_reply_keeps_a_names_carriage_return_and_an_objects_bytes` and `s3::a_bulk_delete_with_a_cdata_section_deletes_nothing` in `cli/tests/cluster`.
Planted: `s3-leaves-a-return-raw`, `s3-skips-cdata`.

## Attacked

It held. The reply to `CompleteMultipartUpload` is not streamed, and the first test now checks the key that it echoes.
