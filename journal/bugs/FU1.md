# FU1: `recover` left out a second administrator's lost order for a group

**State:** fixed

## How it showed

A model found it, testing the fixes of recovery. Two administrators had each lowered a group's invitations since the backups. Only the first order was repeated.

## Cause

The fix of [FR8](FR8.md) took any fall by more than one for a later order, which overrules a lost one. The first administrator's repeated order is such a fall.

## Fix

Only a rise overrules a lost order.

## Cost

If an administrator lowers the allowance after the restore, a lost order that had lowered it further still applies. `recover` shows that, and asks.

## Tests

`only_a_rise_of_the_allowance_overrules_a_lost_order_that_lowered_it` in `cli/src/commands/admin/lost_orders.rs`. Planted: `a-lowered-allowance-overrules-a-lost-order`.
