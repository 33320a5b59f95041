# CO17: a child ring with the id of a dropped one lost its files, and stopped a server from starting

**State:** fixed. A model found it, testing the core with recoveries that lose saves.

## How it showed

A recovery dropped a split, and the ring was split again. A survivor then panicked at each start, and after a second recovery none of the second child ring's saves were set aside.
The reduction showed worse: no second recovery is needed. Once its members restarted, the second child ring had lost the files that it was born with.

## Cause

A child ring's id depends only on its parent's id and range, so both children had one id. Three places took an id for one ring.

- The store copied a parent's nodes only for a ring's first checkpoint. The second child read them through memory until a restart, and was then damaged on every member.
- A start followed the logged epoch changes one at a time. From the dropped child's checkpoint, the recovery and the new split verify only together. So the replica stayed below its logged votes.
- The parent's replica ignored a new child if a replica had its id. That one might be higher than the split, or have other members, and then took no state. Nor did it pin its chunks.

## Fix

Rule S7. `Snapshot::may_inherit_nodes` tells the store and the simulator's disk when to copy. A replica that follows a later split sets its state aside and pins its range, whoever tells it.
A start replays the dropped ring's records first, and then follows the logged chain in one step. `EpochChain::extend` looks for the order that takes a ring back before it tries the changes that precede it.

## What else was tried

Putting the era into the id would end the reuse. But the catalog knows that a child is dropped only because one later ring covers its range. After a split at another key none would, and the dropped child would come back. It would not mend existing logs either.

## Cost

None on a hot path. A child ring whose own state a recovery cuts walks its map once more.

## Tests

In `sim/tests/seats/set_aside.rs`: `a_child_ring_with_the_id_of_a_dropped_one_keeps_its_files_through_a_restart` and `the_saves_of_two_dropped_child_rings_with_one_id_are_set_aside`.
In `store/tests/store/inherited_nodes.rs`: `a_child_ring_with_the_id_of_a_dropped_one_inherits_its_nodes_too`. The pin and the change to `extend` come from reading, and have no test of their own.
