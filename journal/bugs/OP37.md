# OP37: no alert paged for a ring with one member down and one full

**State:** fixed

## How it showed

A model, testing the operator's tools, stopped a ring in that way and ran the alerts on its metrics.

## Cause

The full member votes for empty blocks, so headers stay recent. `KeelRingOutOfSpace` compared the full members only with those that answer.

## Fix

Each member reports `keel_ring_quorum`. The alert also fires if some member is full, and fewer than the median of that have space.

A tester then read that a joining server counted as a member with space. Only one that may vote now reports 0: see `only_a_member_that_may_vote_says_that_it_has_space`.

## Cost

A seat's report has four more bytes.

## Tests

A case in `deploy/alerts.test.yml`.
