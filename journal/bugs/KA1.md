# KA1: a server that was killed in its first start never started again

**State:** fixed

## How it showed

A server was killed while it made its index. Every later start failed with "File exists", and blamed the disk.

## Cause

The index's library makes its journal before its marker, and without the marker it tries to make the journal again. That error was not on the list of those that mean damage.

## Fix

It is now, for the opening of the index. The index is set aside, and rebuilt from the packs and from peers.

## Cost

None.

## Tests

`a_missing_or_empty_file_of_the_index_does_not_stop_a_start` in the store's tests removes and empties each file of the index in turn. The planted bug is `half-made-index-stops-every-start`.
