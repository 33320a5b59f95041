# XC9: on Btrfs, `sync --delete` deleted a file that was never absent

**State:** fixed

## How it showed

A model, testing sync beside other programs, found it. A checkpoint was renamed over the old one while the sync listed their folder.

## Cause

The listing took many calls. Btrfs gives a replaced name a position past the end that the listing fixed at its start.

## Fix

Before `sync` or `publish` deletes a file, `Listing::look_again` asks for it by name, and lists it if it is there. A name that differs from a listed one only in case is not asked for.
`cp -r` has no name to ask for. So a folder that changes during its reading is read again, three times at most, and a name in any reading counts.

The first try read each folder in one call, which holds its lock. The test still lost the name in 10 of 20 listings, since Btrfs fixes the end at `open` or `lseek`, and not in that call.

## Cost

A `stat` for each file that is to be deleted, and more readings of a busy folder.

## Tests

`folders::mounts::a_name_that_is_replaced_during_a_listing_is_listed`.
