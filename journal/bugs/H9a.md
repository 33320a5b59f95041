# H9a: a removal from a group that the catalog lost holds only in the rings that had applied it

**State:** narrowed

## How it showed

In a test of the rules, a recovered catalog listed a member who had no right in a ring that was level with it.

## Cause

The recovery lost her removal, which takes more lost members than the catalog is built for, and says so. The ring had applied it.

## Fix

A ring that is shown a membership in the catalog's log, and keeps a removal, now notes that in its state. The note comes with the ring's watermarks, so `keel status` names the group and the user, and the command that settles it.
The manager's next decision on that user reaches every ring, and ends the note.

The rings do not come to agree by themselves, and cannot do so safely. To follow the catalog gives a removed user her right back. To have the catalog follow a ring would let a stolen ring remove anyone from any group, in all other rings,
since the ring keeps no proof of the removal, and the catalog's certificate of it is from a branch that the recovery has disowned.

A recovery that loses every group logs nothing, so that case is still not reported ([H9](H9.md)).

## Cost

One more section of the state, which is empty otherwise, and one more lookup in the proof of the watermarks.

## Tests

In `execution/tests/execution/groups.rs`: `a_ring_shows_a_removal_that_the_catalog_lost_until_a_manager_decides_again`, with the planted bug `w11-lost-removal-is-silent`.
A test in `admin/src/propagation.rs` covers when `status` prints its line, and the command in it, with the planted bug `w11-status-hides-a-lost-removal`. No test runs `status` on real servers in this state.
`a_ring_that_is_level_with_a_recovered_catalog_has_each_member_whom_the_catalog_lists` is still expected to fail.
