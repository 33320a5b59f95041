# FC15: after files were moved, a watch held back one delete for good

**State:** fixed

## How it showed

A model, trying to break the fix of [WN3](WN3.md), found it. After `mv run/* old`, one `rm` was said to delete 21 of 40 files.

## Cause

The new names were saved a round before the old ones' deletes were planned. New files were remembered only for deletes that were already postponed, so each move counted as a delete.

## Fix

A watch counts the new files that have made up for nothing. They make up for any delete that was already waiting when they came, as with `gzip`, and for a later one whose bytes stay under another name, as with `cp` and then `rm`.

To let them make up for every delete would bring WN3 back for a folder that the watch itself had filled.

## Cost

One pass over the record for each round that shrinks the folder. The count ends with the watch, so a copy in one watch and a delete in the next still adds up. A single round that deletes over half of the folder is doubted even if an earlier round saved the new names.

## Tests

`sync::watching::files_that_were_moved_or_replaced_do_not_add_up_as_deletes`. Planted: `a-watch-counts-a-move-as-a-delete`.
