# Q9: whoever saw a `set-owner` order whose run failed can use it for a day

**State:** open

## How it showed

In a test of the rules, an order that was never delivered applied an hour later.

## Cause

An order is valid for a day, so that its signatures can be gathered, and the ring does not know that a run has failed.

## Fix

None. Only a message to the ring could end the order sooner, and the run failed because no message got through. Such a message exists: any later `set-owner` of that project ends the order, even one that names its present owner ([I3](I3.md)). To let an owner's change end it would let an owner defeat every order. The order can only do what the administrators signed.

No rule in the ring can do better. A run that gives up and sends nothing more looks to the ring just like a run that is still waiting for a slow link, or for a signature. So the ring must refuse both orders or neither, and can choose only how long orders last.
But the day is needed only to gather signatures. If an order also needed a fresh signature from whoever delivers it, a stranger could use it for minutes and not for a day. That changes a format, and was not tried.

## Cost

None.

## Tests

`an_order_to_set_an_owner_does_not_outlast_the_run_that_failed_to_deliver_it` in `execution/tests/execution/orders.rs`, which is expected to fail.
