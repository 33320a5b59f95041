# SN4: a snapshot's address came to mean another project's files

**State:** fixed

## How it showed

A model found it, testing snapshots. `survey@paper-1` and its project were removed, and both were made again. The address then gave the new bytes.

## Cause

A ring remembers used names under the project's id. An address has the project's name, which the catalog gave out again.

## Fix

Rule N8. The catalog keeps the name of a removed project that has had a snapshot. Only that project can come back under it.

Claiming each snapshot's name in the catalog would leave the project's name free. It was rejected, since taking a snapshot would then need the catalog's quorum, and the snapshots of ruleset 1 would have no claims.

## Cost

Ruleset 2. `project create`, `CreateBucket` and `project restore --as` refuse such a name, for good. Nothing records the snapshots of a project that an earlier release erased, so its name stays free.

## Tests

`n8_the_name_of_a_project_that_has_had_a_snapshot_goes_to_no_other` in `cli/tests/cluster/kept.rs`. Planted: `n8-kept-name-is-given-away`.
