# K60b: a recovery that drops a gift of room leaves that room in two rings

**State:** open

## How it showed

By reading rule W10, and then in a test. One half of a project with a quota of 100 bytes gave its 50 to the other, which took them. The giver was recovered from before the gift, and the shares added up to 150.
This takes more than f faults and a site, and `recover` says first that saves may be lost. No data is lost.

## Cause

The giver's state knows nothing of the dropped gift, and the taker is never asked to return it.

## Fix

None is possible while a ring saves without the others (P37). Take two runs in which the giver is recovered, and the taker is out of reach. In one the gift was made, taken and filled, and in the other it was never made. The giver sees
the same in both. It must accept a save that fits its share in the second, and so exceeds the quota in the first.

Where the taker can be reached, the giver could book the gift again on the taker's certificate. But only a writer who is short of room carries such certificates, and the giver's writers are not short until they have used that room.
It would have to refuse saves after every recovery until it had heard from each other ring. That is worse than the excess, and was not built. Setting the limit again divides it anew.

## Cost

None.

## Tests

`a_recovery_that_drops_a_gift_of_room_leaves_that_room_in_one_ring` in `execution/tests/execution/room.rs` is expected to fail.
