# KH13e: the keys of an abandoned `rotate` get a working ring into a recovery's plan

**State:** fixed

## How it showed

By reading, and then in the simulator. A liar said that it was fenced, and showed a fence that was signed under a change of administrators which had expired unpublished. `recover` planned to fence the working ring.

## Cause

The survey verified a shown fence's signatures, and left out rule O4, which it applied to reservations and epoch changes.

## Fix

It applies that rule to the fence too. Until the change expires, its keys can fence the ring in earnest ([I3](I3.md)).

## Cost

If those keys did fence up to f honest members in that day, `recover` no longer frees them once the day is over. The ring still saves, and `keel admin replace` moves their seats.

## Tests

`a_fence_by_administrators_who_were_never_published_gets_no_working_ring_recovered` in `sim/tests/seats/successors.rs`. The planted bug is `unpublished-fence-believed`.
