# OP39: naming a manager refilled a group's allowance of invitations

**State:** fixed

## How it showed

A model found it, testing the operator's tools. A manager spent the allowance while an order waited for its second signature. The order set it back.

## Cause

The order holds the whole record, with the count of the time at which it was planned.

## Fix

If an order's count is that of the version which it replaces, the catalog keeps its own. The command does the same for what is spent while it asks.

## Cost

Ruleset 2. An `--invitations N` that equals what was left counts as no change.

## Tests

`an_order_that_leaves_the_allowance_alone_gives_back_no_invitation` in `execution/tests/execution/groups.rs`. Planted: `an-order-refills-a-groups-allowance`.
