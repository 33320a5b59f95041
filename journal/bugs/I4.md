# I4: a ring that was founded after `admin rotate` obeyed the retired keys

**State:** fixed

## How it showed

With the retired keys, a thief signed a recovery of the catalog's first epoch, and showed a new ring a membership from there. He stayed in the group for good.

## Cause

A new ring knows the catalog only as it was founded, and checked a recovery against the administrators of that epoch, never against its own.

## Fix

A ring refuses a recovery of the catalog by administrators whom it knows to be retired (rule W7). A true recovery of that kind would then have cut the ring off.
So its members vouch for the catalog's first committee under the ring's administrators, and f+1 of them move it there.

Putting that committee in the ring's record would not have covered a ring that is recovered, and would have changed the founding document.

## Cost

A new request and a new note. If retired administrators once recovered the catalog, a new ring imports nothing for its first second or two.
A member whose own copy of the catalog has been deceived counts as one of the f.

## Tests

`execution/tests/execution/retired_keys.rs`, and `a_ring_that_is_founded_after_a_rotation_follows_a_catalog_that_the_retired_keys_had_recovered`.
Planted bugs: `retired-administrators-recover-a-new-rings-catalog`, `retired-administrators-cut-a-new-ring-off`.
