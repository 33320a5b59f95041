# PR2: renaming a large folder stopped at the quota, and left it in two places

**State:** fixed in part. What is left is [WB8](WB8.md).

## How it showed

A model found it, at the site and with `keel mv -r`. Renaming 6 MB under a quota of 10 MB moved 344 of 600 files, and neither way could be finished. Another model deleted 6 GB in a project of 10, and a restore brought back two thirds and filled the project (WB8).

## Cause

A moved or restored file counts again while its old version is kept, and only the ring checked the quota, one step at a time.

## Fix

A plan of several steps first adds up their bytes and records, by rule W19, and is refused whole if they cannot fit. [UF1](UF1.md), [UF5](UF5.md) and [UF8](UF8.md) made that sum right.

**What is left.** The bytes still count twice, so such a folder cannot be renamed or restored without a higher quota. To count them once takes a new level. The check holds no room, so another writer can still use it up meanwhile. Python's `mv` has no such check.

## Cost

One read from the nearest server. A fresh read of every ring only if the destination's own share is too small.

## Tests

`a_move_or_a_restore_that_cannot_fit_in_the_quota_does_not_begin`, in `crates/cli/tests/cluster/plans.rs`.
