# UP4: `remove` went by a stale denial

**State:** fixed

## How it showed

Three members had lost a pack, and the fourth had it on a disk that was away. A model drained that server, brought the disk back, and removed the server at once. The members then refused its links, and the file stayed unreadable. No release had this.

## Cause

The command took "these bytes are lost" from the members' last pass, of any age.

## Fix

It counts only passes that began after it did. See [lost bytes](../lost-bytes.md).

## Tests

`lost_bytes::a_drain_passes_over_lost_bytes_only_while_the_leaver_denies_them`, in the simulator.
