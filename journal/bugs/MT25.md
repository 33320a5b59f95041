# MT25: `rm -r` and `sync` succeeded for a folder that stayed

**State:** fixed

**Found by:** a model, following a lead.

## How it showed

S3 had saved `out//c`, which no mount shows. `rm -r out` and `sync` succeeded, and `out` was back at once.

## Cause

A folder counted as empty if it had no name that a disk can hold.

## Fix

`rmdir` fails with `ENOTEMPTY`, and the mount says why.

## Cost

One more listing, only for a folder that has had such a path.

## Tests

`a_folder_with_a_path_that_no_disk_can_hold_is_not_empty` in `mount/src/tests/states.rs`, with a planted bug.
