# PU1: another mount saw a job's marker before the output that was closed first

**State:** fixed

**Found by:** a model, trying other stores' bug reports on Keel.

## How it showed

A job closed `out` and made `done`. A reader at another site saw `done`, and found `out` missing, or cut short with no error.

## Cause

`close` does not wait, and each change was sent by itself, so the smaller won.

## Fix

No change is committed before a file that was closed before it began. See [the order of a mount's saves](../the-order-of-a-mounts-saves.md).

## Cost

A small file waits for an earlier large one, and everything waits for a refused one ([FM9](FM9.md)). A file that is closed in turn with others gets a version each time.

## Tests

`mount/src/tests/order.rs`, with planted bugs, and `another_mount_finds_a_jobs_output_once_it_sees_its_marker_in_any_ring` in `cli/tests/cluster/mounted.rs`.
