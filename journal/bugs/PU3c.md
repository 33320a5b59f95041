# PU3c: a plain sync or copy sent a marker before its data

**State:** fixed, but for PU3d and PU3e

## Cause

Only a watch gave its jobs turns.

## Fix

Downloads do too, and uploads go in three waves. See [order and databases in every copy](../order-in-every-copy.md), which also says why two cases are left.

## Tests

`sync::order::a_plain_sync_or_copy_keeps_the_order_in_each_direction`.
