# B11: one primary could make every primary too large to survey

**State:** fixed

## How it showed

In the simulator, a primary with no seat named 82 rings in its heartbeats. No honest primary answered a survey again, even after a restart.

## Cause

Any primary's word opened a replica of any ring, and each replica's epoch chain went into the one message of a report.

## Fix

Reports come in pages: see [G3](G3.md). Another primary's word opens a child ring only at a server that its verified chain names as a member.
It still opens a founded ring, since a server that has lost its disk cannot know whether it has joined that one. The catalog bounds their number.

## Cost

None beyond G3's.

## Tests

`a_liar_cannot_open_a_replica_of_a_child_ring_at_a_server_that_never_sat_in_it` in `sim/tests/splits.rs`, with the planted bug `heartbeat-opens-any-child-ring`, and those of G3.
