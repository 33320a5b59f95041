# SN6: with no quorum, a profile that had not used a project could not read its snapshot

**State:** fixed

## How it showed

A model found it, testing snapshots. Three of four servers were stopped. The snapshot's taker could read it at the fourth, and a colleague got exit code 5.

## Cause

Without the catalog's fresh word, a project's ring must confirm its name. That asked for a fresh answer, even for a snapshot's address.

## Fix

For a snapshot's address, a header of any age confirms the name. The commands and `open_project` share that lookup.

## Cost

None. The first lookup still waits 3 s for the catalog.

## Tests

`a_profile_that_has_not_used_a_project_reads_its_snapshot_with_no_quorum` in `cli/tests/cluster/kept.rs`. Planted: `snapshots-project-needs-a-quorum`.
