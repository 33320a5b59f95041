# BG6: a member that restarts after a split does not count for minutes

**State:** open

## How it showed

A model found it. A ring of a million files was split, and one member was then restarted. It counted again after 174 s, against 3 s without the split. Saves went on, but the ring had no fault to spare.

## Cause

A split voids both halves' marks (`Mark::may_lead_to`), so each needs a full pass. `Reconciler::next_due` in `chunks/src/reconcile/mod.rs` allows one pass among the rings of one founded ring. The parent goes first, and sweeps the disk at the idle pace before the child's check begins.

## Fix

None has been tried. Both halves should inherit the mark, and a check should never wait for a collection.

## Tests

`audit/bugs/BG6.sh`, which is expected to fail.
