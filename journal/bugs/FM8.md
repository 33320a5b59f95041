# FM8: a reader's `flock` failed in a read-only mount, and without a quorum

**State:** partly fixed. The rest cannot be, and is stated among the manual's limits

**Found by:** a model, testing the mount's fixes.

## How it showed

`flock lock cat f` failed with `ENOLCK`.

## Cause

Since the fix of MT14, an exclusive lock and a lock on an empty file need a lease, which is an update.

## Fix

A mount of a snapshot or of a past time keeps its locks to itself, since nothing there can change.

A mount with `--read-only` now takes the lease for an exclusive lock, if its user may write.

Two cases still fail, and no fix is possible while a lock either holds across sites or fails:

- **Without a quorum.** The mount cannot tell servers that are down from a cut link. Beyond that link, a quorum gives the same lock to a writer, and no message can tell it of this holder. A shared lock on an empty file must keep that writer out, since it guards other files, which the holder may also write.
- **An exclusive lock of a user who may only read.** Other sites learn of a lock only by an update. To let a reader make that one would let her stop every writer's locks and renames.

## Cost

Two mounts of one snapshot do not exclude each other.

## Tests

`a_lock_in_a_snapshot_needs_no_lease` in `mount/src/tests/locks.rs`, and `a_read_only_mounts_exclusive_lock_keeps_other_sites_out_or_fails` in `cli/tests/cluster/mounted.rs`, each with a planted bug. The second also shows the limit for a reader, and `a_lock_that_needs_a_lease_fails_if_keel_takes_no_update` the other cases.
