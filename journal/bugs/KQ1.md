# KQ1: a power cut just after a recovery's order undid it

**State:** fixed

## How it showed

In the simulator, all the next members lost power just after they had reported the new epoch. They came back fenced in the old one, and the command waited in vain. Nothing was lost.

## Cause

A member reports an epoch before it has synced the order, and the command stopped sending the order once a quorum had reported it.

## Fix

Until the new epoch has certified a header, the command sends the order to each next member that lacks it. A member syncs before it votes, so a certificate shows that a quorum has the order for good.

At first a refusal of that order failed the command after 5 s, so one lying member could fail any recovery whose new epoch was slow to begin. A quorum has the order by then, so refusals are now ignored.

## Cost

Until then, each look at the ring takes up to 3 s longer if a next member is silent.

## Tests

`a_recovery_ends_though_a_power_cut_takes_its_order_from_every_member` in `sim/tests/seats/successors.rs`. The planted bug is `recovery-order-sent-once`.
Beside it is `a_next_member_that_refuses_the_recovery_order_does_not_fail_the_recovery`, with `recovery-fails-on-one-refusal`.
