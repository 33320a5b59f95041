# M2a: `sync` misses a writer that it cannot see

**State:** open

## How it showed

By reading, in the fix of [M2](M2.md).

## Cause

Only a file's owner gets a lease, and NFS may refuse one for other reasons. `/proc` shows neither other users' descriptors nor other machines', nor a mapping whose descriptor is closed.
Nothing shows a program that stalls inside `open`, after it has found the file, for the whole of the swap.

## Fix

None. Linux tells a process nothing more. Treating every such file as open would stop all syncs on NFS.

## Cost

None.

## Tests

`a_writer_whose_descriptor_cannot_be_seen_is_found_without_a_lease` in `folder/writers.rs` is expected to fail.
