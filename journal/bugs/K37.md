# K37: balancing does not replace a member that answers and never votes, and a lying joiner holds up a repair

**State:** narrowed

## How it showed

A primary whose clock is 8 s off votes for nothing, and is never reported for replacement. By the documents, a joiner that lies holds up a repair for 17 hours or more, and a server's wait after a failure never shrinks.

## Cause

A primary counts as dead only if it answers no survey. A joiner's progress is its own word, so a move has one deadline, which must allow for a slow copy.

## Fix

A primary is now reported for replacement if f+1 members of a ring miss its votes, and its own word shows that its clock is more than 3 s off. Each week without a failure halves a server's next wait.

Missing votes in one ring are not enough: a lying leader can send an honest member no proposals, and would then choose who loses a seat. They are enough under f+1 leaders who sit in one ring, since one of those is honest.
`a_primary_whose_votes_no_leader_gets_is_reported_for_replacement_whatever_it_says` tests that. A liar that votes under all but f leaders stays, as one of the f.

A lying joiner still holds up a repair. Ordering a second joiner early would copy every large ring twice or more, just when it lacks a member. Judging a joiner by storage challenges was not tried.

## Cost

A primary whose clock stays wrong for all of `--replace-after` loses its seats.

## Tests

`a_primary_that_answers_and_never_votes_is_reported_for_replacement` and `a_leader_cannot_have_a_member_replaced_by_keeping_it_from_voting` in `sim/tests/seats/observations.rs`, with the planted bugs
`observer-overlooks-a-wrong-clock` and `observer-goes-by-missing-votes-alone`. `a_server_that_fails_once_a_month_never_waits_long_for_seats` in `execution/tests/execution/balance_model.rs`, with `balancer-forgives-no-failure`.
There, `a_lying_joiner_holds_up_a_repair_for_less_than_an_hour` is expected to fail.
