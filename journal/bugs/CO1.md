# CO1: a ring that had its quorum back saved nothing until one member had fetched all content

**State:** fixed

## How it showed

A model, testing the core, brought back a member that had missed 300 MB, behind a slow link, as another died. Nothing was saved for over a minute.

## Cause

A member's state transfer ended only once it had the content, which a vote does not need.

## Fix

Rule R6. While the ring has certified nothing for 3 s, a member with its key ends the transfer a second after it has the map. The reconciliation fetches the rest, and the member does not count as a spare until then.

## What else was considered

- **Never waiting for content.** The transfer fetches just what was missed, at once. A reconciliation walks every version first, so a working ring would be short of a copy for longer.
- **Going by the others' heartbeats.** A liar could say that it votes.

## Cost

Such a member is whole later than it would have been.

## Tests

The simulator's `a_ring_that_needs_a_members_vote_does_not_wait_for_its_content`.
