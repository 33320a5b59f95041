# FT6: after a rename in a mount, `keel restore -r` brought back a lease

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`mv a b` in a mount, and then `keel restore -r`, left a file in `.keel-locks`.

## Cause

Since [FM10a](FM10a.md), each rename saves and deletes a lease. The restore took that for a deleted file. With `--at --delete`, it would also have ended a lock.

## Fix

`restore -r` passes over leases, with and without `--at`.

## Cost

None.

## Tests

`a_restore_neither_brings_back_a_lease_nor_ends_one` in `cli/tests/cluster/mounted.rs`, with a planted bug.
