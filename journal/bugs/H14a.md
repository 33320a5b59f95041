# H14a: a joiner went on asking for its seat with an order of retired administrators

**State:** fixed

## How it showed

In the check of the promises, `absence` 1242. A `rebalance` that wanted a server which was cut off was interrupted, and the administrators were then changed. Once the server was back, it asked to join every second, and the rings ignored it.
Its `/health` gave 503 until the job was run again, and would have for the order's 24 hours. So a rolling restart that waits for it hung, against P35. Nothing was lost.

## Cause

A joiner dropped its order only once that had expired or the ring's seating had changed. A change of administrators keeps the seating. The fix of [H14](H14.md) let a new order displace the old one, and did nothing if none came.

## Fix

The joiner also drops an order that does not know its ring's present administrators, by the test that the ring refuses it by (`tick_membership` in `consensus/src/replica/membership.rs`).
An order of administrators whom the ring has yet to hear of is kept.

## Cost

The joiner then deletes its copy, as after an expired order, so a job that is run again copies the ring again.

## Tests

`a_joiner_gives_up_an_order_whose_administrators_have_been_replaced` in `sim/tests/keys.rs`. Planted: `joiner-waits-on-a-retired-order`.
