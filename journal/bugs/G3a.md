# G3a: one ring's epoch chain can still outgrow a frame

**State:** fixed

Chains travel in pages. See [chains that do not grow](../chains-that-do-not-grow.md). The rest of this entry is from before that.

## How it showed

A member that asks for a new key every week took the chain of a ring of four past 8 MiB in 9,765 weeks. With more members, long names at the ring's ends, padded signatures and two liars, it takes about eight years by arithmetic.
Nothing limits repairs and recoveries, and splits may use half of the room first.

## Cause

A new member, a new client and an order each get a ring's whole chain in one message, and a message that is too large for a frame is dropped.

## Fix

Liars can no longer do it. A ring counts each server's new keys, and from the 256th on that server's waits double without end. Two liars then make under 550 epochs in a century.
The count is each server's own, so a liar cannot use up an honest member's.

Some 5,000 repairs of one ring still fill the frame. That needs pages in answers, redirections, tips, answers to a SYNC, orders and proven layouts, each with a receiver that asks again. It was not tried.

## Cost

Four bytes in a ring's state for each server that has had a new key. A server that has lost its disk 256 times waits six days or more for a key, and should be replaced.

## Tests

In `execution/tests/execution/rekeys.rs`: `a_liar_that_is_never_replaced_cannot_take_a_rings_epoch_chain_past_a_frame`, with the planted bug `r3-keys-forgiven-for-ever`.
`no_number_of_repairs_takes_a_rings_epoch_chain_past_a_frame` is expected to fail.
