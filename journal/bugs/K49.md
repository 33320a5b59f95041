# K49: any listed server can fetch every project that is not private

**State:** open

## How it showed

A primary with no seat in a ring asked a member for a chunk, and was sent it.

## Cause

A mirror serves states, blocks and content to any listed server.

## Fix

None was made. Refusing primaries without a seat would hide nothing while any secondary may follow any ring on demand. It would also have to let through a joiner, and the servers that a recovery copies to, which may ask
a holder that has not seen the order. A mistake there loses a ring. A whole fix needs a reader's delegation, or an order, in each request for a state, a feed or a chunk, and through each level of the tree.

## Tests

`a_primary_cannot_fetch_the_content_of_a_ring_in_which_it_has_no_seat` in `reads/tests/reads` is marked as expected to fail.
