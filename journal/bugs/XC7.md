# XC7: after a power cut on Btrfs, a sync undid a colleague's `chmod` for everyone

**State:** fixed

## How it showed

A model, testing sync on other file systems, found it. The sync had set the mode and ended. After the power cut the old mode was back, and the next upload saved it.

## Cause

Only the folder above was synced before the record was written. On Btrfs that does not cover a file's attributes.

## Fix

A file or folder is synced once its attributes are set. One that is compared is synced with its attributes too, since a killed sync may have set those.
`cp` now syncs the folders that it wrote in, so a file no longer goes back to its draft's name.

## Cost

One `fsync` for each folder that a download changes, and for each file whose attributes alone change.

## Tests

`folders::mounts::what_a_download_has_done_outlasts_a_power_cut`. Planted: `a-chmod-is-recorded-before-it-is-durable`.

## What else was weighed

One `syncfs` before each write of the record would wait for every other program's dirty pages.
