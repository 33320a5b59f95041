# L2: after a failed sync, a restarted server signed for bytes that never reached its disk

**State:** fixed

## How it showed

A thin pool was full for a moment, so a sync of a pack failed and the server stopped. Started again, it gave its receipt for the upload. After a remount its packs lacked nearly all of the file.

## Cause

Linux keeps the pages of a failed sync in the page cache, and marks them clean. The start synced again, which wrote nothing, and then recovered from the cache. It did so for packs, the log, node segments and the index.

## Fix

Whatever a start recovers from is synced, evicted from the page cache, and only then read (`Device::open_as_stored`). A node segment, which several threads share, also stays failed once it has failed.

Evicting alone made things worse. On ext4 the lost pages then give a read error until the next mount, so the log and the index were set aside as damaged, for a fault that had passed. Now an unreadable page
reads as zeros, which is what it holds after that mount, and the index's newest journal ends at such a page. The log's headers still tell a torn tail from damage.

## Cost

A start reads the log and the index from the device, and the index begins with a cold cache. The time was not measured. A bad sector in the log's very last group, or in the index's newest journal, now passes for a torn write,
as wrong bytes there always did.

## Tests

`store/tests/store/failed_syncs.rs` makes a sync really fail under each of the four folders, restarts, and remounts. It needs the right to mount a loop device, and does nothing without it.
`a_segment_that_failed_once_is_never_reported_as_synced` is in `store/src/nodes/segment.rs`. The planted bugs are `restart-reads-the-page-cache`, the three that end in `recovered-from-the-page-cache`, and `failed-sync-of-nodes-is-retried`.
