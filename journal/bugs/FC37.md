# FC37: a sync does not narrow a colleague's folder, and the next upload opens it again in Keel

**State:** open

## How it showed

A model found it, trying to break [CL66](CL66.md)'s fix. It is that bug, for folders.

## Cause

`EPERM` is ignored, and the record notes the difference as agreed.

## Fix

None was built. CL66's cure would fail every download into a lab's shared tree in which a colleague's folder has other permissions than Keel's, which is ordinary use. The upload should rather keep a mode that the last sync could not set.

## Cost

None.

## Tests

`audit/bugs/FC37.sh`.
