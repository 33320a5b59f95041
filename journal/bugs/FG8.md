# FG8: S3 could not delete its own bucket once that had been restored

**State:** fixed

## How it showed

A model found it, testing WN9's fix. After `project restore`, `DeleteBucket` said that S3 had not created the bucket.

## Cause

The gateway looked for a call's token in the name's latest record. That of a restoration has none.

## Fix

It looks for the claim that created the project, in the history of its first name. A restored bucket still shows its history, as it did in 00a1d654.

## Cost

`DeleteBucket` takes two fresh reads of the catalog, in place of a nearby one.

## Tests

`s3_deletes_no_project_that_it_did_not_create` in `cli/tests/cluster/defaults.rs`.
