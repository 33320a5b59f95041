# MT18: a user who lost her right was told that a sound file's bytes were lost

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

After `keel unshare`, the `fsync` of a pending append failed with `EIO`, and `keel pending` said that the bytes were lost.

## Cause

A server's denial of a chunk proves nothing, so it counted as a lack of the chunk. A quorum of those was reported as a loss.

## Fix

Before any fetch reports a loss, it makes a fresh read in that ring, which proves a denial. If that read fails, its error is reported. This is in the client's `fetch_chunk`, below every interface. `keel unmount` now also says that changes are pending when it cannot start for lack of a right.

## Cost

One fresh read, only after a fetch has failed. The reader still waits out the fetch's 30 s first.

## Tests

`bytes_that_a_reader_may_not_have_or_that_no_version_keeps_are_not_called_lost` in `cli/tests/cluster/large_files.rs`.
