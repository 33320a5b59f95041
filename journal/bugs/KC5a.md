# KC5a: a repeated purge could delete the chunks of a ring that had just split off

**State:** fixed

## How it showed

By reading the fix of [KC5](KC5.md). A server has left one half of a project, and sits in the ring with the other half. That ring splits, and its child gets all that it had of the project.
The purge is then repeated at once, finds no ring that has the project, and discards its chunks. Only the child's pin stops that.

The simulator showed that every member told its chunks part of a split before it made that pin. The deletion itself was not reproduced: it needs the chunks part's thread to overtake the consensus part's, and the simulator carries out
a part's actions in one step.

## Cause

A child's replica is opened, and pins, after its parent has published the split. A purge that happened to be under way had the same gap.

## Fix

A replica's first pin goes before the actions that are waiting to be carried out.

## Cost

None.

## Tests

`a_child_rings_chunks_are_pinned_before_the_chunks_part_hears_of_the_split` in `sim/tests/splits.rs` checks the order. The planted bug is `child-ring-is-pinned-too-late`.

## Seen while reading, and not reproduced

- A joiner that learns of two nested splits at once may keep the second child's chunks, which wastes space.
- After a restart, `has_copied` opens a replica for every past child ring, even on a server that joined later.
- The sweep gives a chunk whose lease was lost a new lease without reading it back, so a receipt above 32 MiB could trust it during an upload ([KL1](KL1.md)).
- If opening the index went on failing with `EINVAL`, a second start would replace `index.damaged`, and the checkpoints that were set aside in it ([KA1](KA1.md)).
