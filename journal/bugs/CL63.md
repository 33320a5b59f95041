# CL63: `rclone --s3-version-at` gives older bytes for the time of an erased version

**State:** open

## How it showed

A model found it, trying to break [FT8](FT8.md)'s fix. A file had three versions, and its owner erased the second. For the time of that one, rclone gave the first. `keel cat --at` refuses.

## Cause

rclone does not ask the gateway about a time. It lists the versions, and takes each to have been current until the next. S3 itself behaves so once a version is deleted by its id.

## Fix

None was built. A listing has no way to say that a period is unknown, and each other listing makes the tool wrong too, with exit code 0:

- **Leaving out the versions below the gap** makes it omit the file for all earlier times, and hides kept versions from every tool.
- **A made-up delete marker** makes it omit the file for that period. The versions that the gateway reads do not say when the period began.
- **Failing the listing** stops every tool in that folder for as long as the older version is kept.

`keel s3 --at TIME` answers rightly, since the gateway is then told the time.

## Cost

None.

## Tests

`audit/bugs/CL63.sh`.
