# XC6: a resumed download trusted pages that were never written

**State:** fixed

## How it showed

A model, testing downloads on failing disks, found it. A thin volume was full, and the download failed. The next said "verified", and 16 of its 24 MiB were wrong once they had left the cache.

## Cause

After a failed sync, Linux keeps the lost pages as clean, and reports the error once. The next run checked the draft from the cache.

## Fix

A draft whose sync fails is emptied. A download may also be killed before it hears of the error, so a draft is synced and dropped from the cache before it is checked (`Draft::forget_unstored`).

## Cost

A resumed download reads its draft from the disk. So does a watch that fetches the end of a growing file.

## Tests

`folders::mounts::a_download_resumes_only_from_bytes_that_the_disk_has`. Either defence passes it, so neither has a planted bug.
