# G3a: one ring's epoch chain can still outgrow a frame

**State:** open

## How it showed

A member that asks for a new key every week took the chain of a ring of four past 8 MiB in 9,765 weeks. With more members, long names at the ring's ends, padded signatures and two liars, it takes about eight years by arithmetic.
Nothing limits repairs and recoveries, and splits may use half of the room first.

## Cause

A new member, a new client and an order each get a ring's whole chain in one message, and a message that is too large for a frame is dropped.

## Fix

None was tried, for lack of time. Each of those messages needs pages, as a report has since [G3](G3.md). Refusing new keys at some length would instead keep honest members from coming back after a lost disk.

## Cost

None.

## Tests

`a_liar_that_is_never_replaced_cannot_take_a_rings_epoch_chain_past_a_frame` in `execution/tests/execution/rekeys.rs`, which is expected to fail.
