# K20: an upload can lose chunks before it is saved

**State:** fixed

## How it showed

The documents admitted it. One test shows an upload that loses the chunks which it shares with another file, once that file is saved and deleted. In another, every member loses the first chunks of a file.

## Cause

A chunk has one lease for all uploads, and any save of the chunk ends it. The client did not keep what it had sent.

## The first attempt

If most members say that they cannot get the content, the client reads a file, or bytes in memory, again, and sends what is missing, up to twice. A file that has changed is an error, as before. A dead leaver's uploads come from the members that stay ([K20a](K20a.md)).

A pipe, or a body that comes through S3 or the browser, cannot be read again, and may be larger than the client's disk. It still fails after 48 hours, or if it shares a chunk with a version that expires.
The second needs a lease for each upload, where the disk has one for each chunk. A download of a version that expires still fails, and has no test.

## Fix

A chunk's record has up to four leases that each name a writer and a file: 8 bytes of the key, and 4 of the path's hash. The client sends the second with each step, and a save ends only the lease that it names.
A record of format 8 reads as one with no such lease. A random id for each upload was considered, but the signed request would have had to carry it. The writer alone would not do, since a gateway's uploads all have one.

## Cost

Four bytes in each message of an upload, and 20 in a chunk's record until it is saved. A fifth upload of one chunk at once, and an upload that was handed to a new member, share the lease that any save ends.
Content that is saved under another name than it was sent for keeps its lease for 48 hours. That period is now a stated limit on an upload from a pipe. A download still fails, with an error, if its version expires and is collected meanwhile.

## Tests

`an_upload_keeps_the_chunks_that_it_shares_with_a_version_that_expires` in `sim/tests/seats/full_disks.rs`, unchanged, and `a_file_is_sent_again_if_every_member_loses_its_first_chunks` in `cli/tests/cluster/large_files.rs`.
