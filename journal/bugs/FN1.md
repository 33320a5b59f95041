# FN1: a lost snapshot's name is taken again after `snapshot rm`, and its address gives other bytes

**State:** fixed

## How it showed

A model found it, testing the fix of [CL17](CL17.md). A recovery dropped a snapshot from a split project's first ring. Its owner removed it and took it again, and its address gave other bytes.

## Cause

A removal used up the name only in a ring that had the snapshot. And the first ring's part could be read though the later rings had refused theirs.

## Fix

Under ruleset 2 a removal always uses up the name. No part of an unconfirmed snapshot is read, which covers a recovery that drops the removal too. If every ring has lost the name, that is CL2.

## Cost

The first ring's part can no longer be read in a snapshot whose command was cut short, or whose confirmation a recovery has lost.

## Tests

`execution/execution/snapshots::n4_the_removal_of_a_snapshot_that_the_first_ring_lacks_uses_up_its_name`. Planted: `n4-lost-name-is-free-after-its-removal`.
`cli/cluster/kept::n7_a_snapshot_whose_command_was_cut_short_is_incomplete_wherever_it_shows`. Planted: `n7-first-part-is-read-unconfirmed`.
