# FC18: a watch deleted a file that was moved twice and could not be saved

**State:** fixed

## How it showed

A model, trying to break the fix of [JA8](JA8.md), found it. Keel had the file under none of its three names.

## Cause

A delete waits only for earlier changes, and the second move counted as a later one.

## Fix

A moved name keeps the time of the oldest change that waited at or below its old name. The kernel pairs the two notices. An open file that is found in a moved folder takes the folder's time.

The tester proposed to restart the wait whenever an awaited name goes. But then a program that keeps writing temporary files and renaming them would hold back all deletes for as long as it runs.

## Cost

A few lookups for each move. A second move by `ln` and `rm`, or by way of an unwatched folder, has no paired notices: see [FC18a](FC18a.md).

## Tests

`sync::watching::a_file_that_is_moved_twice_keeps_its_old_name_while_it_waits`. Planted: `a-second-move-counts-as-a-new-change`.
