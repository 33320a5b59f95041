# K37: balancing does not replace a member that answers and never votes, and a lying joiner holds up a repair

**State:** open

## How it showed

A primary whose clock is 8 s off votes for nothing, and is never reported for replacement. By the documents, a joiner that lies holds up a repair for 17 hours or more, and a server's wait after a failure never shrinks.

## Cause

A primary counts as dead only if it answers no survey. A joiner's progress is its own word, so a move has one deadline, which must allow for a slow copy.

## Fix

None. Since [H12](H12.md) the members report whose votes they miss, and `keel status` shows it. Replacing a member on that report was rejected: a lying leader can send an honest member no proposals, and would then choose who loses a seat.
Judging a joiner by storage challenges was not tried.

## Cost

None.

## Tests

`a_primary_that_answers_and_never_votes_is_reported_for_replacement` in `sim/tests/seats/observations.rs`, which is expected to fail. The other two parts have no test.
