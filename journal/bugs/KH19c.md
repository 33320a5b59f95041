# KH19c: a move could take its joiner to an abandoned successor

**State:** fixed

## How it showed

In the simulator, a recovery with one survivor had its order signed, and was interrupted. The survivor's disk was rolled back, and a spare got a new one. A second recovery went on from the same header with the same servers, and another key.
Someone then handed a joiner a true order to move a seat, with the first recovery's order as its epoch change. The joiner followed that, rejected every signature of the ring, and the move never ended. No save was lost, since both orders name one header.

## Cause

Rule F6 was skipped for an order that came with a move planned on its committee. But a move names only the header and the servers, and two successors can share both.

## Fix

The joiner asks the old members in that case too, and their answer takes it to the true successor. The move only keeps a later certificate from counting against the order.

**What remains** is [KH19a](KH19a.md): a server that reaches no old member who knows the true successor still follows the order that it was handed.

## Cost

If a ring's last change of epoch was a recovery, a joiner begins only when its move is handed out again, and up to 3 s later. For a move of the balancer's, that is at least one period.

## Tests

In `sim/tests/seats/successors.rs`: `a_move_does_not_take_its_joiner_to_an_abandoned_successor_with_the_same_members`, with the planted bug `f6-move-skips-the-question`, and
`a_joiner_of_a_recovered_ring_joins_when_its_move_is_handed_out_again_much_later`.
