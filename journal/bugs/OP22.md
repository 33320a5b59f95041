# OP22: a restore gave a revoked key its rights back

**State:** fixed, if the profile that gave the order is left. A model found it, testing the operator's tools.

## How it showed

A key was revoked after the backups. After the restore and the recovery, it read and deleted new files, and nothing said so.

## Cause

A reconciliation takes revocations from the rings' registers, which were as old as the catalog.

## Fix

A profile keeps each order that was given from it. If the catalog has ever had a recovery that may have lost saves, `recover` ends by giving again those revocations that the catalog lacks (`cli/src/commands/admin/lost_orders.rs`).
It also says since when orders may be lost, and that each administrator should run it.

Other orders are not repeated. They grant rights or change settings, and a later order from another profile may have been lost too.

## Cost

One more file to sign, and a fresh read for each revocation that the profile ever gave.

## What is left

A dismissed manager and a used invitation still come back. The key has its rights from when the rings reopen until the order is signed again.

## Tests

`a_recovery_repeats_the_profiles_revocations_and_its_order_for_private_projects` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `restore-undoes-a-revocation`.
