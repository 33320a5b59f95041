# FR8: `recover` undid a later order for a group

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

One administrator's order for a group was lost. Another later appointed a manager, whom the first one's next `recover` dismissed.

## Cause

The fix of [OP22a](OP22a.md) cut today's group down to the lost order, whatever had happened since.

## Fix

`recover` reads the group's history back to the version that the order replaced. It dismisses only those who have been managers throughout, and lowers the invitations only if they have merely been spent.

## Tests

`a_lost_order_for_a_group_undoes_no_later_one_from_another_profile`, in `cli/tests/cluster/lost_layout.rs`.
