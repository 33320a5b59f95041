# KH14b: a joiner was seated on a request from before it deleted its copy

**State:** fixed

## How it showed

By reading, in the attack on [KH14a](KH14a.md), and then in the simulator. A move had two joiners, and was withdrawn when one had asked for its seat. That one deleted its copy at once.
The same move was ordered again, and only the other joiner heard of it. Its request seated both, and the first had no copy, against P84. It voted 1.4 s later, and nothing was lost.
The commands plan a move with several joiners only to grow a ring.

## Cause

The ring notes a request that waits for other joiners, and the note counts for 5 s under any order (`execution/src/join.rs`). A joiner gave up its order, and so its copy, as soon as the ring could no longer take that order.

## Fix

If the order has other joiners, a joiner stops asking then, and keeps the order for 11 s more (`tick_membership` in `consensus/src/replica/membership.rs`). So it keeps its key and follows the ring, after a restart too. Any valid order displaces one that has lapsed.
To bind the note to its order would have changed a ring's state, and so the formats.

## Cost

Such a joiner deletes its copy, and counts as healthy, 11 s later. No format changes.

## Tests

`a_joiner_keeps_its_copy_while_its_last_request_can_seat_it` and `a_joiner_deletes_its_copy_once_its_last_request_is_too_old` in `sim/tests/seats/moves.rs`. Planted: `m1-joiner-forgets-its-last-request` and `m1-joiner-keeps-a-lapsed-order`.

## The attack on this fix

A model that did not write it found [KH14c](KH14c.md), and the wait now goes by the ring's certificates.
In the simulator, a joiner that lost power during the wait kept its copy, and deleted it later. By reading, a restart begins the wait again, and a lapsed order that is sent again is not taken, so it does not prolong it.
