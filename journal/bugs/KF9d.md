# KF9d: a creation that a removal overtook was refused as not valid

**State:** fixed

## How it showed

The S3 model test failed once. A `CreateBucket` raced with a `DeleteBucket` that succeeded, and got 400 `InvalidArgument`, though its claim had applied.

## Cause

A creation claims the name, and then brings that record to the project's ring. The removal came between the two, so the ring refused the record as outdated.
The client read the record again, which by then was a delete, and the ring refused that as not valid.

## Fix

After such a refusal the client looks the name up. If it no longer means the project, the creation ends in a conflict, as it does if the removal comes a moment earlier. S3 gives `OperationAborted`.

Someone else then raced 48 creations with removals, with real processes, and none was refused as not valid. Two of the 12 private ones exited with 3, "there is no such project", which was true by then.

## Cost

One read of the catalog, after that refusal only.

## Tests

`a_creation_that_a_removal_overtakes_ends_in_a_conflict` in `client/tests/core/private_projects.rs`.

Planted: `overtaken-creation-is-invalid`.
