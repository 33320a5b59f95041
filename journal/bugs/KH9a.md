# KH9a: a removal from a group that the catalog lost holds only in the rings that had applied it

**State:** fixed, by [reconciling after a loss](../reconciling-after-a-loss.md): the administrators publish the removal again.

## How it showed

In a test of the rules, a recovered catalog listed a member who had no right in a ring that was level with it.

## Cause

The recovery lost her removal, which takes more lost members than the catalog is built for, and says so. The ring had applied it.

## Fix

A ring that is shown a membership in the catalog's log, and keeps a removal, now notes that in its state. The note comes with the ring's watermarks, so `keel status` names the group and the user, and the command that settles it.
The manager's next decision on that user reaches every ring, and ends the note.

The rings do not come to agree by themselves, and cannot do so safely. To follow the catalog gives a removed user her right back. To have the catalog follow a ring would let a stolen ring remove anyone from any group, in all other rings,
since the ring keeps no proof of the removal, and the catalog's certificate of it is from a branch that the recovery has disowned.

No third way is left. A ring that never applied the removal, and the catalog, are in the same state as if it had never been made. Only the rings that applied it know better, so either they forget it or the others take their word.

A catalog with no group did not log its recovery ([KH9](KH9.md)). So if the recovery lost every group, their members kept their rights in the rings, and `status` said nothing. The catalog now logs every recovery, and rule W11 ends those memberships.
The exception had spared `admin add` a wait for a new ring's servers. That command now skips the wait if a recovery is all that the log has, since a new ring has no membership to end.

## Cost

One more section of the state, which is empty otherwise, and one more lookup in the proof of the watermarks.

After a recovery of the catalog, the rings of a cluster without groups read its log too, and `status` reports each as behind until it has.
The first block after such a recovery now gives another state, so messages have version 5 and a data folder has format 8. The archive of the unreleased 0.1.0 was made again.

## Tests

In `execution/tests/execution/groups.rs`: `a_ring_shows_a_removal_that_the_catalog_lost_until_a_manager_decides_again`, with the planted bug `w11-lost-removal-is-silent`.
`a_recovery_of_the_catalog_that_loses_every_group_ends_their_memberships` is there too, with `w11-recovery-with-an-empty-log-is-silent`.
A test in `admin/src/propagation.rs` covers when `status` prints its line, and the command in it, with the planted bug `w11-status-hides-a-lost-removal`. No test runs `status` on real servers after a lost removal.
`a_ring_that_is_level_with_a_recovered_catalog_has_each_member_whom_the_catalog_lists` is still expected to fail.

## The loss of every group, attacked

**Held,** with real servers. The catalog alone was recovered from before its only group. Before the fix, the group's member still read the project. Now she is refused once `status` says that all is well, and rights that were given directly stay.
`admin add` of a new site did not wait for its server, and a project was then created in its ring. That is `a_recovery_of_the_catalog_that_loses_every_group_ends_only_the_groups_rights` in `cli/tests/cluster/lost_names.rs`.

A folder that a server had written in format 7 was refused by name. No file's bytes or times changed, and the earlier version then served it again.
