# XC9: on Btrfs, `sync --delete` deleted a file that was never absent

**State:** fixed

## How it showed

A model, testing sync beside other programs, found it. A checkpoint was renamed over the old one while the sync listed their folder.

## Cause

The listing took many calls. Btrfs gives a replaced name a position past the end that the listing fixed at its start.

## Fix

A folder is read with room for all of it, so one call lists it, under the folder's lock. That holds for `cp -r`, `publish` and `verify` too. A `stat` before each delete would mend only `sync`, and would mislead on a disk that ignores case.

## Cost

A folder of over about 2,500 names is read twice.

## Tests

`folders::mounts::a_name_that_is_replaced_during_a_listing_is_listed`.
