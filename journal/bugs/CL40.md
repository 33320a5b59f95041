# CL40: a `certificate export` that could not write destroyed the older certificate

**State:** fixed

## How it showed

A model, following the leads, found it under a limit on files' sizes.

## Cause

The file was truncated, and then written.

## Fix

A certificate or a citation is written under another name, synced and renamed, as a key is.

## Cost

Two syncs, and the folder must be writable.

## Tests

`folders::documents::an_export_that_cannot_write_leaves_the_old_certificate`.
