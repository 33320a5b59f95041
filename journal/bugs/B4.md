# B4: an order to move a seat could be used again

**State:** fixed

## How it showed

After a seat had moved away and back, whoever had the replaced server's key took the seat again with one request. A stranger with both orders drove a ring through 521 epochs in 10 minutes.

## Cause

An order applied whenever the ring had the members that it named, for 30 to 60 days.

## Fix

A committee has a *seating*: a hash from the move or recovery that gave it its members. An order names the seating, so any change of members voids it, used or not. The catalog's decisions
do the same, and have lost their own rule against replays.

The epoch would not do, since a liar could void its own replacement by asking for a new key. A count of moves can be guessed, so an administrator could have an order signed for a later one.
A time depends on clocks.

## Cost

Nobody knows the next seating ahead, so a job that moves several seats of one ring asks for signatures at each step, and no longer once. A committee and an order to move take 33 bytes more, which
changes certificates. A ring that missed a change of administrators takes no order until `keel admin announce`. Speed was not measured.

## Tests

`sim/tests/seats/replays.rs`, and in `execution/tests/execution/orders.rs` `no_order_applies_again_at_any_later_state` and `a_move_that_another_came_before_is_void_though_the_members_are_back`.
The planted bugs are `move-replayed`, `move-outlasts-a-recovery` and `decision-replayed`.

## Attacked

By reading only: a seating does not return through a split, a new key, a change of administrators, or a recovery, and a joiner refuses an order of retired administrators.
