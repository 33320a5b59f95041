# OP3: `keel status` said "saving" of a ring whose disks were full

**State:** fixed

## How it showed

A model, testing the operator's tools, filled two disks of four.

## Cause

A new header counted as proof, and full members still certify empty blocks.

## Fix

A ring has stopped if it needs members that [say](OP7.md) that they take no save. `recover` does not go by that, since it would not help. The alert `KeelRingOutOfSpace` pages for it.

## Cost

None.

## Tests

`a_full_member_is_no_spare_and_two_stop_an_idle_ring`, in the simulator. `deploy/alerts.test.yml` has the alert's.
