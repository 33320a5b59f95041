# FR14: at the limit of rotations, an administrator's key could never be revoked

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

`revoke` asked for a `rotate` first, and `rotate` had no room.

## Cause

The fixes of [PC14](PC14.md) and [OP35](OP35.md) each added a refusal.

## Fix

If there is no room, `revoke` goes ahead, and says first that the key will still count towards orders.

## What is left

The limit itself stays, so such a key cannot be rotated out.

## Tests

`a_change_of_administrators_that_leaves_no_room_for_orders_is_refused_whole`, in `cli/tests/cluster/orders.rs`.
