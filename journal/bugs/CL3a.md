# CL3a: a read at a time that an earlier release's recovery had dropped gave other files

**State:** fixed

## How it showed

A model found it, as what [CL3](CL3.md)'s fix left. Keel 0.1 recovered a ring without its last save. After the upgrade, a read at the time of that save gave the version before it.

## Cause

Earlier rules noted no lost times. They are in the recovery's order, but execution never sees that, and a client's epoch chain may begin after it.

## Fix

Each member has the whole chain. It vouches for each such span that the ring's timeline lacks, and the ring notes it on the word of f+1. Every lookup then refuses those times, as for a new recovery.

## Cost

Ruleset 2. The times are read as before for the second or two after a ring has raised its rules. A recovery of Keel 0.1 does not say whether it lost anything, so the times of its outage are refused either way.

## Tests

`n5_two_members_and_nobody_else_tell_a_ring_of_a_loss_under_earlier_rules` in `execution/tests/execution/snapshots.rs`. Planted: `n5-vouched-loss-is-not-noted`. Only a run with Keel 0.1's own programs has tried the members' side.
