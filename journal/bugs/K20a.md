# K20a: an upload fails if its ring's members lose their disks in turn

**State:** open

## How it showed

In the check of the promises, `keel cp -` sent 14 MB in 29 s. Meanwhile each of the ring's four members lost its disk, each only after `keel status` had said that all was well.
The save ended with exit code 5: three members "could not get the content". The ring had a quorum throughout, so that breaks promise P32.

## Cause

A member that refills copies the content of saved versions, and not the chunks of uploads that are under way. The client does not keep what it has sent, as in [K20](K20.md).

## Fix

None was tried. A member could take over its peers' uploads when it refills, as a joiner takes over a leaver's. Or the client could send a seekable file again, which would not help a pipe.

## Cost

The error is true, and nothing that was saved is lost.

## Tests

In `sim/tests/seats/full_disks.rs`: `an_upload_keeps_its_chunks_while_the_members_lose_their_disks_in_turn`, which is expected to fail.
