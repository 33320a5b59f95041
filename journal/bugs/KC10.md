# KC10: an empty file in the index stopped every start

**State:** fixed

## How it showed

One table of the index was cut to nothing. Every start failed with "Invalid argument", and blamed the disk.

## Cause

The index's library seeks back from a file's end. That error was not on the list of those that mean damage.

## Fix

The same as for [KA1](KA1.md). The list was not turned round, since an unknown error that passes would then cost the checkpoints.

## Cost

None.

## Tests

`a_missing_or_empty_file_of_the_index_does_not_stop_a_start` in the store's tests removes and empties each file of the index in turn. The planted bug is `half-made-index-stops-every-start`.
