# XC8: a mount saved zeros in place of bytes that its journal's disk had dropped

**State:** fixed

**Found by:** a model, testing clients on failing disks.

## How it showed

The kernel's write-back of a journal on XFS failed, and the pages left its cache. `fsync` succeeded, and 816,105 of the saved version's 819,200 bytes were wrong.

## Cause

The spool is never synced, so the mount never heard of the failure. A run's checksum was checked only when a log was recovered.

## Fix

`Run::read` checks every read, so an upload, a program's read and `keel pending --copy-to` all fail with `EIO`. The change stays pending until the file is written again or removed.

A run can have 64 MiB, and has checksums only at its ends. So the mount keeps the running checksum's state at every 32 KiB of a segment in memory, and a read is widened to those. Recovery makes them while it checks a run. The journal's format is unchanged.

Checking whole runs before an upload would leave a gap between the check and the read. Syncing the spool would write every byte to the disk, and would miss later damage.

## Cost

Each pending byte that is read is checksummed and copied once more. A small read of pending bytes reads up to 64 KiB. The states take about 1 MB for each GiB.

## Tests

`bytes_that_fail_their_checksum_are_neither_read_nor_saved` in `mount/src/tests/journal.rs`. Planted bug: `mount-saves-bytes-that-its-disk-has-dropped`.
