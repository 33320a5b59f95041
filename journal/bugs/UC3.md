# UC3: `rm -r` of files with long paths used up small, nearly full disks

**State:** fixed

## How it showed

A model found it while trying the fix of [AG6](AG6.md). Members had 6 MB free on disks of 160 MB, and the owner deleted 9,000 files with paths of 950 bytes, whose map took 20 MB. The delete failed halfway, and the ring saved nothing any more. This broke promises P42 and P756.

## Cause

The collector of nodes works in whole segments, and needs twice a segment's live nodes free. A segment was an eighth of its archive, up to 64 MiB. That is the last margin of a full reserve, but five times that of these disks. So the collector stopped long before the deletes did.

## Fix

A segment is no longer than its disk's last margin, or about 1 MiB if that is more. Nothing changes on a disk of 20 GiB or more.

Stopping deletes of many files earlier was rejected, since the `rm -r` would fail before it reached the files that free space.

## Cost

A small disk has more segments, up to 320. Segments that were written earlier keep their length until they are retired.

## What is left

With four full members the script passed twice, with two once, and with paths of 275 bytes once. A single full member still fails: [UC3a](UC3a.md).

## Tests

`a_small_disk_has_segments_that_its_reserve_can_move` in `store/src/nodes/collector.rs`.
