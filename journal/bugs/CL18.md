# CL18: an open zarr array in a removed snapshot read as zeros

**State:** fixed

## How it showed

A model, testing the connectors, removed a snapshot while zarr read it through `keel://` and through S3. After at most one error, each read gave zeros.

## Cause

Once the client had forgotten the snapshot's id, its error was `NoSnapshot`. The library and the gateway called that not found, which zarr takes for a chunk that was never written.

## Fix

`NoSnapshot` is `NoLongerKept` in the library, and 410 in S3. `NoRing`, which says nothing of a file either, is now unavailable in both.

## Cost

A mistyped snapshot gets that error too. It cannot be told from one that a recovery has dropped. An older test that expected 404 for a missing snapshot now expects 410.

## Tests

`library::no_file_of_a_removed_snapshot_is_called_absent` in `cli/tests/cluster`. Planted: `removed-snapshot-is-an-absent-file`.
