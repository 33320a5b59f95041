# FR4: one ring that was down kept the lost revocations from all the others

**State:** fixed. A model found it, testing the fixes of recovery.

## How it showed

`recover --pass-over` reopened five rings of six, and exited with 5. A key that was revoked after the backups could read and delete.

## Cause

The command ended at the ring's failure, before it repeated the lost orders.

## Fix

If the catalog has a quorum, it restores the layout and repeats the orders first, and then reports the ring.

## Cost

One more survey when a recovery fails.

## Tests

`a_recovery_repeats_a_revocation_although_a_ring_stays_down` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `a-down-ring-keeps-orders-lost`.
