# K44: a follower is slow to find a ring that has moved wholly

**State:** narrowed

The members announce every epoch, so this is left only while the catalog has no quorum. See [chains that do not grow](../chains-that-do-not-grow.md). The rest of this entry is from before that.

## How it showed

[Growing the cluster](../growing-the-cluster.md) admits it: among 256 primaries the search takes ten minutes, if the catalog was not told of the move. `keel admin announce` ends it, if the catalog works.

## Cause

A follower asks the primaries one by one, and the more slowly the more there are. A faster search overloaded large clusters as they started.

## Fix

None was tried. The new members would have to tell the ring's followers of themselves, which needs a new message.

## Tests

`crowds::a_follower_soon_asks_every_primary_that_its_ring_could_have_moved_to` in `reads/tests/reads` is expected to fail.
