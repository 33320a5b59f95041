# BG3: a sync with long names appeared in steps, and did not say so

**State:** fixed in part. What is left is [BG3a](BG3a.md).

**Found by:** a model, testing release 0.3.0.

## How it showed

7,000 files with paths of 900 bytes appeared in two blocks. The manual had no such case.

## Cause

A bundle's records may have 16 MiB. The pass found that out by a refusal, halved the bundle in silence, and sent its files again.

## Fix

The pass adds up its paths before it sends anything, cuts its steps by that, and says so. The ring also counts labels and the versions that are replaced, which `cp -r` does not know. So a refusal still halves the step. That is told too, and nothing is read again.

## Cost

Such a sync is still not one step. The limit bounds how long the whole ring waits for one block.

## Tests

`a_pass_that_cannot_be_one_step_is_cut_and_told_beforehand`, in `sync/src/pass/steps.rs`.
