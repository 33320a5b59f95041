# G4c: a ring that is slow and idle turns saves away

**State:** open

## How it showed

In the simulator, one client saved twice a second to a ring that had nothing else to do. With a network 700 ms slower than configured, 7 of 120 saves failed, and with 1.2 s, 96 did.
Each error said truly that the outcome was unknown.

## Cause

Rule L10 takes any delay for an overload. A request that is proposed and not yet certified counts as its author's backlog, so a ring whose saves take over 2 s turns the next one away.
A reply that is still on its way after 2 to 4 s counts as the leader's silence, and narrows the client's window.

## Fix

None was tried. Counting only the requests that wait to be proposed would shed less in a real overload, and would have to be measured against [G4](G4.md).

## Cost

None.

## Tests

`a_ring_that_is_slow_and_idle_takes_two_saves_a_second` in `sim/tests/views.rs`, which is expected to fail.
