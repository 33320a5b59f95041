# FS4: two failed reads at a start stopped a ring, and `recover` then dropped its sound state

**State:** fixed

## How it showed

A model, trying to break the fix of [CO12](CO12.md), had two reads of a segment fail on each member as all started. They ran on with no state, `recover` found none, and the recovery replaced the checkpoints that all four disks still had.

## Cause

A checkpoint whose root could not be read was not used, for the life of the process. Nor did anything look again for the nodes of a segment that the start had read only in part. A reader of the map is told only that a node is missing.

## Fix

The archive notes each miss that an error of the device may explain. Whoever is about to give something up for want of a node asks first (`Nodes::check_reads_since`).
A primary's start does, and so stops and names the file. If it has read a segment only in part, it walks the checkpoint's whole map before it asks, since a failed sync may leave an unreadable tail that no checkpoint needs.

The same mistake was in the list of the nodes' places: a merge of its runs left out whatever it could not read. That merge now fails, and the old runs stay.

## What else was considered

- **Using the checkpoint as a damaged state.** The catalog's state names the other rings, so their checkpoints could not be verified.
- **Reading the segment again at each miss.** A state transfer misses all the time, and a bad sector takes seconds.

## Cost

A lasting bad sector under a root, or in a needed segment without a table, stops the start, and the operator moves that file away. A secondary starts as before. That cost was a bug, and [FS10](FS10.md) has replaced the refusal.

## Tests

The store's `a_primary_does_not_start_without_a_state_that_it_cannot_read`. Its `failed_calls.rs` now also demands that no start goes on without the state.
