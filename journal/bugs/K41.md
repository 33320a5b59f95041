# K41: a network that is far slower than configured changes leaders for ever

**State:** open

## How it showed

In the simulator, with f = 1, every message was made later by a fixed time. Two minutes on, one user made ten saves in a row.

| each message is later by | saves that were answered | views passed meanwhile |
|---|---|---|
| 0.3 s | 10 | 0 |
| 0.6 s | 10 | 7 |
| 1.2 s | 10 | 40 |
| 2 s | 8 | 79 |
| 2.8 s | 2 | 49 |

So the ring keeps saving while its leaders change, until a save with its changes of leader outlasts the client's patience.

## Cause

A member allows its leader at most 1 s for the delay that it measures, and at most 2.8 s more after failed leaders. Both caps bound what a lying leader can cost.

## Fix

None was tried. Without the caps, a liar that can slow one honest member's link could delay every save by as much. Rule H3 also ends all progress once a proposal takes 3 s to arrive.
The way round it is to put the real round trips in the cluster's file, and run `keel admin add`.

## Cost

None.

## Tests

`a_ring_settles_on_a_leader_though_its_network_is_far_slower_than_configured` in `sim/tests/views.rs`, which is expected to fail.
