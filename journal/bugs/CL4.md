# CL4: after a recovery, `sync` undid a dropped `chmod`

**State:** fixed

## How it showed

A model found it, testing the clients. A recovery dropped a change from 644 to 600. A sync from Keel set the local file back to 644, and one to Keel reported a change at the destination.

## Cause

`Judge::update` looked for a dropped version only once it knew that the bytes differed.

## Fix

It looks before it changes anything but a folder's time. Permissions that differ only because Keel has gone back to an earlier version are no change at the destination, for a delete too.

## Cost

None.

## Tests

`neither_equal_bytes_nor_a_later_version_hide_a_dropped_save` in `cli/tests/cluster/sync/last_copy.rs`. Planted: `dropped-chmod-is-a-conflict` and `sync-follows-keel-back`.
