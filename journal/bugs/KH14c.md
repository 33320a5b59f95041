# KH14c: a stalled handover, or a fall of the ring's time, outlasted a joiner's wait

**State:** fixed

## How it showed

In an attack on the fix of [KH14b](KH14b.md). Each case seated a joiner that was not ready, against P84. The leavers keep their copies, so nothing is lost.

- In the simulator, KH14b's second handover was prepared in time, and its commit votes were lost for 20 s. The joiner deleted its copy after 11 s, and was then seated.
- A lone joiner's order expired while its handover was stalled in that way. It deleted its copy at once, and was then seated.
- An order for the joiner alone displaced the one that it had asked under, and was withdrawn. It deleted its copy at once, and KH14b followed.
- In a test of execution, a joiner asked while all clocks were an hour ahead. Once they were right, its request still counted, and would have for that hour.

## Cause

The wait went by the joiner's timer, though a request counts by its block's stamp, and a block may commit at any later time. Only the last order decided whether to wait. And a note from the future had the age zero.

## Fix

The joiner keeps its order until it knows a certificate that is stamped 11 s after the lapse, and does so after an expiry too, or if a displaced order had other joiners (`tick_membership` in `consensus/src/replica/membership.rs`). If clocks fall back, the moment of the lapse falls with them.
A note that is later than its ring's time does not count (`ready` in `execution/src/join.rs`).

## Cost

A lone joiner whose order expires deletes its copy, and counts as healthy, 11 s later. While its ring is down, a joiner goes on waiting.
No format changes. An earlier version would execute a `Join` differently in the last case.

By reading, a joiner forgets a displaced order if it writes a checkpoint and restarts. That, a withdrawal and the next move would all have to come within 5 s of its last request. It was not brought about.

## Tests

In `sim/tests/seats/moves.rs`: `a_joiner_keeps_its_copy_while_a_handover_on_its_last_request_is_stalled`, `a_joiner_keeps_its_copy_if_its_order_expires_while_the_handover_is_stalled`,
`a_joiner_keeps_its_copy_if_an_order_for_it_alone_has_displaced_the_one_that_it_asked_under` and `a_joiner_deletes_its_copy_after_its_order_has_expired_even_if_it_restarts`.
`a_joiners_request_does_not_count_after_the_rings_time_has_fallen_back` is in `execution/tests/execution/rekeys.rs`.
Planted: `m1-joiner-trusts-its-own-clock`, `m1-joiner-leaves-as-its-order-expires`, `m1-joiner-forgets-a-displaced-order` and `m1-request-outlives-a-fall-of-time`.
