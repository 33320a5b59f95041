# KH14a: a joiner went on asking for its seat with an order of retired administrators

**State:** fixed

## How it showed

In the check of the promises, `absence` 1242. A `rebalance` that wanted a server which was cut off was interrupted, and the administrators were then changed. Once the server was back, it asked to join every second, and the rings ignored it.
Its `/health` gave 503 until the job was run again, and would have for the order's 24 hours. So a rolling restart that waits for it hung, against P35. Nothing was lost.

## Cause

A joiner dropped its order only once that had expired or the ring's seating had changed. A change of administrators keeps the seating. The fix of [KH14](KH14.md) let a new order displace the old one, and did nothing if none came.

## Fix

The joiner also drops an order that does not know its ring's present administrators, by the test that the ring refuses it by (`tick_membership` in `consensus/src/replica/membership.rs`).
An order of administrators whom the ring has yet to hear of is kept.

Both first cases were run again with real processes, at e6dbf95a. `absence` 1242 held. With no load, the joiner's `/health` gave 200 a minute after the cut, and `keel status` had no finding.

A model that did not write the fix then changed the administrators five times while two joiners were at work, at f = 2, with a new order at once. No save failed or was lost, and every server became healthy.
By reading, a joiner drops only an order that its ring refuses, and a `Join` that was ordered before the change has either seated it or left a note that it is ready.
That note counts for 5 s, whatever the order. So a new order's other joiner could seat it just after it has deleted its copy, or erased its key. It would then catch up and ask for a new key, while the leavers keep their copies (M3).
An expired or withdrawn order has the same gap. Three of the five changes aimed at it, and did not bring it about. The simulator later did, and it is fixed as [KH14b](KH14b.md).

## Cost

The joiner then deletes its copy, as after an expired order, so a job that is run again copies the ring again.

## Tests

`a_joiner_gives_up_an_order_whose_administrators_have_been_replaced` in `sim/tests/keys.rs`. Planted: `joiner-waits-on-a-retired-order`.
