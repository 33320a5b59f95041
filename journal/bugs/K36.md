# K36: balancing makes a sudden overload worse

**State:** open

## How it showed

At 2.4 times what a leader's link carries, balancing cut the saves that were answered by a third to a half, for a minute or more. One run made 129 decisions, which were not traced.

## Cause

By reading, a split or a move pauses the ring, and a joiner copies over links that are full already.

## Fix

None was tried. Ordering nothing for an overloaded ring was rejected: spreading is the only cure for a load that lasts, so a bad minute would become a lasting overload.

## Tests

None. The simulator has no scenario that joins full links and the balancer.
