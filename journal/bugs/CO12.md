# CO12: two failed reads at a start dropped a ring's whole state

**State:** fixed

## How it showed

A model, testing the core, had two reads of a segment fail on each primary as all of them started.

## Cause

The start stored a table that lacked the segment's nodes, and so dropped the checkpoint. The log was then forgotten with blocks that had not been replayed.

## Fix

That of [CO6](CO6.md).

## Cost

As there.

## Tests

`blocks_that_a_start_could_not_replay_stay_in_the_log` in the simulator, and the store's `failed_calls.rs`.
