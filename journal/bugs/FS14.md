# FS14: a small disk that small files had filled stayed full after they were deleted

**State:** fixed

## How it showed

A model saw it twice while testing [CO4](CO4.md)'s fix, and another reproduced it. Four disks of 200 MiB had 62 MiB of small files and 8 MiB free. Two files in three were deleted, and uploads still failed.

## Cause

A small file's space comes back only when its pack is rewritten. A pack must be closed for that, at 128 MiB, and needs twice its live bytes free. A quarter of a small disk's reserve is far less.

## Fix

A pack ends at an eighth of the reserve, if that is less than 128 MiB. So only disks of under 10 GiB differ.

Punching holes behind the compactor would help old packs too. But a kill would leave a pack whose labels cannot be read through.

## Cost

A full small disk has about 80 packs. A larger pack that is there already still needs its room.

## A lead

Before the fix, restarted members also freed nothing once *all* the files were deleted, in two runs of two. The cause above does not explain that. With the fix the upload succeeded, but one member of four had freed nothing by then.

## Tests

`a_small_disk_with_a_quarter_of_its_reserve_frees_what_small_files_took` in `store/src/chunks/kept/reclaim.rs`. Planted: `a-small-disk-has-large-packs`.
