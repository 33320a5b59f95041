# KL2: after a failed sync, a restarted server signed for bytes that never reached its disk

**State:** fixed

## How it showed

A thin pool was full for a moment, so a sync of a pack failed and the server stopped. Started again, it gave its receipt for the upload. After a remount its packs lacked nearly all of the file.

## Cause

Linux keeps the pages of a failed sync in the page cache, and marks them clean. The start synced again, which wrote nothing, and then recovered from the cache. It did so for packs, the log, node segments and the index.

## Fix

Whatever a start recovers from is synced, evicted from the page cache, and only then read (`Device::open_as_stored`). A node segment, which several threads share, also stays failed once it has failed.

Evicting alone made things worse. On ext4 the lost pages then give a read error until the next mount, so the log and the index were set aside as damaged, for a fault that had passed. Now the log cuts off a group
whose sync has failed, and the index's newest journal ends at an unreadable page. In packs and nodes, such a page reads as zeros.

## Cost

A start reads the log and the index from the device, and the index begins with a cold cache. The time was not measured. A bad sector in the index's newest journal passes for a torn write,
as wrong bytes there always did, and the index is completed from the packs.

## Tests

`store/tests/store/failed_syncs.rs` makes a sync really fail under each of the four folders, restarts, and remounts. It needs the right to mount a loop device, and prints `NOT RUN` without it.
`a_segment_that_failed_once_is_never_reported_as_synced` is in `store/src/nodes/segment.rs`. The planted bugs are `restart-reads-the-page-cache`, the three that end in `recovered-from-the-page-cache`, and `failed-sync-of-nodes-is-retried`.

## Attacked

The first fix read the log's unreadable pages as zeros, which could cost a vote: see [KL2a](KL2a.md). The tests with a loop device were seen to run, and not to skip.
