# K57: damage to huge files was found late

**State:** fixed

## How it showed

The documents admitted it. In one test, a file has nearly all the bytes, and got few of the challenges. In another, the scrub passed over a damaged node of the map.

## Cause

A challenge picked a version whatever its size, since the map has no sums of sizes. The scrub took a node from the cache of decoded nodes, or from the page cache, if it was there.

## Fix

A reconciliation walks every version anyway, and now keeps a sample of 256 of its pieces, weighted by their bytes (`chunks/src/by_size.rs`). Every other challenge picks a piece from that, and a version in it, both by size.

The scrub reads each stored copy of a node from the device. A copy that fails twice is forgotten and evicted, so that the state transfer which follows fetches it and writes it again.

## Cost

Small files get half as many challenges as before. A file is picked by size only once a pass has met it, which may take an hour. The scrub makes one direct read for each node, on the thread of the chunks part.
A good copy in memory is dropped with the bad one on the disk, so a member may stop voting until the node has been fetched. A child ring's nodes are scrubbed only once it has its own copies.
A writer can draw the challenges that go by size to a huge file of repeated bytes. The other half are not affected.
A member that fetches a chunk from another when it is challenged is still not caught, and cannot be while all copies are the same bytes.

## Tests

`a_large_file_is_challenged_more_often_than_a_small_one` in `sim/tests/lost_data.rs`. In the store's tests, `the_scrub_finds_damage_to_a_node_that_is_in_memory` and `a_node_that_cannot_be_read_is_no_longer_stored`.
The planted bugs are `challenges-ignore-sizes` and `the-scrub-takes-a-node-from-memory`.
