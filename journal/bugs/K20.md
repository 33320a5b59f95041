# K20: an upload can lose chunks before it is saved

**State:** open

## How it showed

The documents admitted it. The test shows an upload that loses the chunks which it shares with another file, once that file is saved and deleted.

## Cause

A chunk has one lease for all uploads, and any save of the chunk ends it. The client does not keep what it has sent.

## Fix

None yet. The client could send a seekable file again. An upload of over 48 hours, old servers that stop, and a download of a version that expires have no test.

## Cost

The error is true, and nothing that was saved is lost.

## Tests

In `sim/tests/seats/full_disks.rs`: `an_upload_keeps_the_chunks_that_it_shares_with_a_version_that_expires`, which is expected to fail.
