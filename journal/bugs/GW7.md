# GW7: deleting a key that never existed removed an empty folder and its parents

**State:** fixed

## How it showed

A model, testing the gateway, deleted `_SUCCESS` in an empty folder of a versioned bucket. The folder was gone.

## Cause

With versioning, a delete of nothing makes a delete marker, and any new version counted as an object's removal. So did the retry of a delete.

## Fix

Folders are tidied only by the attempt that applied, and only if the version below its own has content.

## Cost

A delete in a folder of a versioned bucket takes one more read. If that version is not kept, or the first attempt stopped early, an empty folder stays.

## Tests

`s3::a_delete_that_removes_no_object_removes_no_folder` in `cli/tests/cluster`. Planted: `s3-drops-a-folder-for-a-missing-key`.
