# KQ9: whoever saw a `set-owner` order whose run failed can use it for a day

**State:** fixed

## How it showed

In a test of the rules, an order that was never delivered applied an hour later.

## Cause

An order is valid for a day, so that its signatures can be gathered, and the ring does not know that a run has failed.

## Fix

The day is needed only to gather signatures. So the order now names the user who runs the command, and a ring applies it only in a request that she has signed. A request lasts two minutes. `keel admin sign` shows her key.

An order to set a cap still names no submitter. It gives nobody a right, and any later one ends it.

## Cost

The order has 32 bytes more. A failed run's last request can still apply for its two minutes, and the error says so. Whoever has the key of the profile that ran the command can still use the order for its day.

## Tests

`an_order_to_set_an_owner_does_not_outlast_the_run_that_failed_to_deliver_it` in `execution/tests/execution/orders.rs`. The planted bug is `anyone-submits-a-takeover`.
