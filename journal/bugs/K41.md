# K41: a network that is far slower than configured changes leaders for ever

**State:** its test passes, since [one deadline](../one-deadline.md). The rest of this page is from before that.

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

A member allowed its leader at most 1 s for the delay that it measures, and at most 2.8 s more after failed leaders. Both caps bound what a lying leader can cost.

## Fix

Since [G4](G4.md), members that all measure a long delay allow up to 4 s more. So the ring settles at 1.2 s, and still does not at 2.5 s. With no cap at all, a liar that can slow one honest member's link could delay every save by as much. Rule H3 also ends all progress once a proposal takes 3 s to arrive.
A cap of 12 s was tried. The ring then settled at 2.5 and 2.8 s, but a long overload got worse ([G4b](G4b.md)), so it was not kept.
The way round it is to put the real round trips in the cluster's file, and run `keel admin add`.

## Cost

See G4.

## Tests

`a_ring_settles_on_a_leader_though_its_network_is_far_slower_than_configured` in `sim/tests/views.rs`. What remains is shown there by
`a_ring_settles_on_a_leader_though_its_network_is_slower_than_any_overload_excuses`, which is expected to fail.
