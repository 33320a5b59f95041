# K59: a member with an old disk votes in one ring before another shows its loss

**State:** open

## How it showed

In the simulator, a member came back from a backup. Nobody had the votes that it had lost in one ring, and the catalog's answers were late. It voted in that ring for four seconds, until the catalog's answers made it erase its keys.
It had caught up with that ring first, and no save was lost.

## Cause

Rule R1 is kept ring by ring, though all rings share one log.

## Fix

None was tried. If a member waited for all its rings, one ring without a quorum would silence each restarted member in all its other rings, the catalog included, and so stop those too. A wait with a limit only moves the case to answers
that are later still. Until then the member counts as one of the f faults, as it would if no ring had its lost votes.

## Cost

None.

## Tests

`a_member_votes_in_no_ring_until_each_of_its_rings_could_have_shown_a_lost_vote` in `sim/tests/seats/lost_votes.rs` is expected to fail.
