# KH12: `status` and `/health` said that all was well of a member that prepared nothing

**State:** fixed

## How it showed

One member's clock was 8 s off. `keel status` showed one fault to spare in every ring, and that member's `/health` was 200. The next step of a rolling restart stopped every ring. A member whose outgoing links were dropped showed the same.

## Cause

A member reported that it was voting if it was allowed to vote, and not if it did.

## Fix

Each member counts, for every member and itself, the certificates since that member's last prepare vote, at most one in 750 ms (`consensus/src/turnout.rs`). From five on, its report lists that member as absent.

- `keel status` counts no member as a spare that f+1 others list, and names it. So it needs neither that member's word nor a guess at the cause.
- `/health` and `keel_ring_voting` go by the server's own list. A server lists itself from its start until its first vote, so a rolling restart waits for that vote.

`/health` cannot see that a server's votes are dropped on their way. The votes are counted as they arrive, before their signatures are checked, so a liar can still seem to vote.

## Cost

A primary's report has a new field. After a restart, `/health` turns 200 up to a second later.

## Tests

`a_member_whose_clock_keeps_it_from_voting_is_no_spare_and_says_so` and `a_member_whose_votes_reach_nobody_is_no_spare_but_one_liar_cannot_say_that_of_it` in `sim/tests/seats/observations.rs`, and
`a_server_that_may_vote_and_does_not_is_unhealthy` in `server/src/monitor/pages.rs`. Planted bugs: `status-counts-a-member-that-casts-no-votes` and `health-goes-by-the-right-to-vote`.
