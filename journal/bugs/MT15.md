# MT15: after a power cut, a mount saved files whose removal or rename had been synced

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

A job removed a scratch file, renamed a new folder, and synced the mount. After a power cut, the next mount saved the scratch file, and half a table under the old name.

## Cause

The log was never synced, on the ground that `fsync` saves in Keel. But the end of a change that was never sent leaves no trace there.

## Fix

`fsync` and the end of a mount sync the log, after Keel has answered. The first sync of a rewritten log syncs its folder too. If a sync fails, the log is written anew from memory, since the kernel reports a lost write only once.

The bytes are still not synced: Keel has all those that an `fsync` covers.

## Cost

One `fdatasync` on the journal's disk for each `fsync` that follows a change.

## Tests

`a_power_cut_undoes_no_removal_that_was_synced` in `mount/src/tests/journal.rs`, which cuts the log where its last sync ended. Planted bug: `mount-fsync-leaves-its-log-unsynced`.
