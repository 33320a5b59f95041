# K59: a member with an old disk votes in one ring before another shows its loss

**State:** an assumption. See [the guarantees](../../docs/understand/guarantees.md#assumptions). What follows is from before that.

## How it showed

In the simulator, a member came back from a backup. Nobody had the votes that it had lost in one ring, and the catalog's answers were late. It voted in that ring for four seconds, until the catalog's answers made it erase its keys.
It had caught up with that ring first, and no save was lost.

## Cause

Rule R1 is kept ring by ring, though all rings share one log.

## Fix

After a start, a server resumes in no ring until all its rings have had enough answers, or 10 s have passed. Rings in which it has no key, or can tell that its log is whole, do not count.

Answers that are later still leave the case open, and no rule can close it. Until they come, the member cannot tell their ring from one that has lost its quorum, and by P37 such a ring must not stop the others.
The member then counts as one of the f faults, as it would if no ring had its lost votes.

## Cost

After a reboot, a server votes only once its slowest ring has answered. If one of its rings has no quorum, it is absent from the others for 10 s.

## Tests

In `sim/tests/seats/lost_votes.rs`: `a_member_votes_in_no_ring_until_each_of_its_rings_could_have_shown_a_lost_vote`, with the planted bug `r2-rings-resume-one-by-one`.
`a_member_votes_in_no_ring_however_late_another_shows_its_lost_vote` is expected to fail.
