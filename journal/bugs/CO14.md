# CO14: a read error during a split lost the upper half

**State:** fixed

## How it showed

A model, testing the core, had reads of the map fail on every primary after a split.

## Cause

The child ring's copy of its parent's nodes skipped what it could not read, and then let the parent's go.

## Fix

That of [CO6](CO6.md): the copy begins again.

## Cost

The parent's garbage stays until the node is read or repaired.

## Tests

`a_parents_nodes_stay_while_its_child_ring_cannot_read_them`, in the store.
