# CO24: a dropped ring came back after the next split

**State:** fixed

## How it showed

A model, testing the core, had a recovery drop splits at `e` and `j`, started the old members, and split the ring at `p`. The dropped ring from `j` on voted again, and confirmed saves that nobody else could find. A later recovery of it displaced the living ring.

## Cause

A ring counted as dropped while one announced ring of a later era had all its keys. After the last split none had.

## Fix

It is dropped if another ring of a later era has its first key. A ring keeps that key for life, so no other has it in one history, and some living ring always does, however they split. Servers, the catalog and the operator's commands share that one test.

## Cost

None. The catalog's rules use the test only from ruleset 2 on.

## Tests

`a_dropped_child_ring_stays_stopped_after_a_split_within_its_keys` in `sim/tests/seats/set_aside.rs`. Planted bug: `f6-a-split-revives-a-dropped-ring`.

## What else was weighed

Any overlap with a later era would be too much. A member that has missed a split would take its own ring for dropped, once the child ring had been recovered.
