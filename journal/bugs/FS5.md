# FS5: after passing read errors in the map, rings stayed stopped until a restart

**State:** fixed

## How it showed

A model, trying to break the fix of [CO6](CO6.md), had reads of the map fail on all four members for 16 s. Two minutes later no ring saved.

## Cause

The scrub ran meanwhile, and forgot the place of each node that it could not read twice. Only a start lists places again, and all members had forgotten the same root. The simulator's disk has no such list.

## Fix

The scrub forgets only what it has read and found wrong. An unreadable copy is from then on read past the page cache, so it counts exactly when the device gives it.

Two more things waited for a restart:

- A damaged member was cleared only by another's state. If nobody offers one, it now walks its own.
- Blocks that a start could not replay stayed in the log, unused. They are tried every 5 s.

## What else was considered

**Having the scrub append the page cache's copy again.** It worked, but `a_node_that_cannot_be_read_is_no_longer_stored` rightly demands that such a node is reported.

## Cost

One more lock for each node that is read from a segment.

## Tests

The store's `the_scrub_forgets_no_node_that_it_could_not_read`. In the simulator, `a_member_that_nobody_helps_reads_its_own_state_again` and `a_ring_goes_on_by_itself_once_its_members_can_replay_their_logs`.
