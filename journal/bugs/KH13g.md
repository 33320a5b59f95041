# KH13g: a move that was ordered before a recovery seated a named liar, and stopped a ring

**State:** fixed

## How it showed

Storm 5010348 of the disasters, at f = 2, failed "saves resume", against promise P86. The operator named two liars and a lost member. `recover` brought back the catalog and ended well, but by then rings 1 and 2 had stopped.
They stayed stopped until the command was run again. No save was lost, and no answer was wrong.

## Cause

It looks like [KH13f](KH13f.md), but no handover was withheld. An earlier move had yet to give an honest member's seat to one of the liars. Each of the two rings had five honest members of seven and was saving, so the plan rightly left it alone.
Then the liar asked for its seat (rule M1), and the rings handed over. That left four honest members, who are no quorum.

A move's order stays valid until it expires or the ring's seating changes, and the joiner chooses when to use it. `--lost` told a ring nothing unless that ring was recovered, and a survey does not show the moves that are pending.

## Fix

Rule F8. Since [B4](B4.md), a new seating voids every earlier order to move. So `recover` ends by ordering a move that keeps all the members, in each ring that has a named member, if the named are at more than f sites.
A member submits it, as the request of a joiner who has its seat already. There is no new command, message or state. If a liar's move came first and left over f named members, the command recovers that ring too.

These were not kept:

- Only planning again at the end. It mends this storm, but the liar need only ask a little later, as it does in the test.
- Recovering every ring that a named server might join. That fences rings that work, against P87.
- Removing the named servers from the cluster, which also voids their orders. They could never be given seats again, against P85.

The rule covers the orders and decisions that exist when it runs. A later one can seat a named server as it can any other, so under a policy the operator gives those that run on to `--except`.

## Cost

Each such ring has one more epoch, and the administrators sign one more file, on each run of the command. Honest moves in those rings are void too, and their jobs must be run again.
The loss of one site costs nothing. A server of an earlier build refuses the move that this one applies.

## Tests

In `sim/tests/seats/recoveries.rs`: `a_move_that_was_ordered_before_a_recovery_does_not_stop_the_ring_after_it`, `a_recovery_mends_a_ring_that_seats_a_named_joiner_meanwhile` and `a_recovery_from_the_loss_of_one_site_withdraws_no_move`.
In `execution/tests/execution/orders.rs`, `a_move_that_keeps_the_members_voids_the_others_and_only_a_member_submits_it_once`, and in `cli/tests/cluster/orders.rs`, `recover_withdraws_the_moves_of_a_ring_that_could_seat_a_named_server`.
The planted bugs are `f8-move-outlasts-a-recovery-of-other-rings` and `f8-move-that-came-first-goes-unnoticed`. Storm 5010348 ends clean.
