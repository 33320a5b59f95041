# FM8: a reader's `flock` failed in a read-only mount, and without a quorum

**State:** partly fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`flock lock cat f` failed with `ENOLCK`.

## Cause

Since the fix of MT14, an exclusive lock and a lock on an empty file need a lease, which is an update.

## Fix

A mount of a snapshot or of a past time keeps its locks to itself, since nothing there can change.

In a live mount that is read-only or cut off, the lock still fails. Giving it would keep no other site out, and its holder would not know.

## Cost

Two mounts of one snapshot do not exclude each other.

## Tests

`a_lock_in_a_snapshot_needs_no_lease` in `mount/src/tests/locks.rs`, with a planted bug.
