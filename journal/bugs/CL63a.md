# CL63a: `rclone --s3-version-at` gives older bytes for a time that a recovery lost

**State:** open. It is what is left of [CL63](CL63.md).

## Cause

A listing of versions shows a gap where their numbers skip. It shows nothing of a period whose saves a recovery may have lost, so rclone takes the version before it. `keel cat --at` refuses.

## What would cure it

Each file's listing would need an unreadable version at the start of each such period, and its own version again at the end. A file that was made and lost in that period could not be listed at all.

[A patch](CL63a.patch) does that for files that are older than the period. It was never compiled or run. It gives every such file an unreadable version for good, so a tool that copies all versions fails on each.

## Test

`audit/bugs/CL63a.sh` shows it.
