# FM25: a read-only mount's shared lock on an empty file kept no writer out

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`flock -s ro/lock flock -n other/lock true` succeeded.

## Cause

Only a writable mount took a lease for a shared lock on an empty file, or on an SQLite database in WAL mode.

## Fix

Every mount of the present does.

## Cost

A user who may only read cannot save a lease, so those locks now fail for her with `ENOLCK`.

## Tests

`a_read_only_mounts_shared_lock_on_an_empty_file_keeps_a_writer_out` in `cli/tests/cluster/mounted.rs`, with a planted bug.
