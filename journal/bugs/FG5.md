# FG5: `exists` raised for a snapshot that had not been taken

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL18](CL18.md).

## Cause

That fix made a missing snapshot `NoLongerKept`, even for a question about the snapshot itself.

## Fix

In `keel://`, the top of a snapshot whose name cannot be opened is `NotFound`. `HeadBucket` gives 404, as 00a1d654 did. A file in it is still `NoLongerKept`, and so is its listing.

## Cost

None.

## Tests

`test_only_a_snapshot_itself_can_be_called_absent`, in `python/tests/test_rules.py`. The test of snapshots through S3, in `cli/tests/cluster/snapshots.rs`, demanded 410 of the bucket. It now demands 404 of that, and 410 of a file and a listing.
