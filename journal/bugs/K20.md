# K20: an upload can lose chunks before it is saved

**State:** narrowed

## How it showed

The documents admitted it. One test shows an upload that loses the chunks which it shares with another file, once that file is saved and deleted. In another, every member loses the first chunks of a file.

## Cause

A chunk has one lease for all uploads, and any save of the chunk ends it. The client did not keep what it had sent.

## Fix

If most members say that they cannot get the content, the client reads a file, or bytes in memory, again, and sends what is missing, up to twice. A file that has changed is an error, as before. A dead leaver's uploads come from the members that stay ([K20a](K20a.md)).

A pipe, or a body that comes through S3 or the browser, cannot be read again, and may be larger than the client's disk. It still fails after 48 hours, or if it shares a chunk with a version that expires.
The second needs a lease for each upload, where the disk has one for each chunk. A download of a version that expires still fails, and has no test.

## Cost

An upload that cannot succeed may read its file three times before it says so. The error is true, and nothing that was saved is lost.

## Tests

`a_file_is_sent_again_if_every_member_loses_its_first_chunks` in `cli/tests/cluster/large_files.rs`, with the planted bug `lost-chunks-are-not-sent-again`.
In `sim/tests/seats/full_disks.rs`: `an_upload_keeps_the_chunks_that_it_shares_with_a_version_that_expires`, which is expected to fail.
