# MT19: in an outage, unmounting gave up on an append

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

The servers were stopped while an append was pending. After `umount`, the mount's process ended without saving it.

## Cause

The save reads the file's unchanged bytes from Keel. The library takes any error of an upload's source for a fault of this machine, so the outage became a refusal.

## Fix

`upload_contents` keeps the source's own error, and returns that.

## Cost

None.

## Tests

`an_append_waits_out_an_outage_though_its_old_bytes_cannot_be_read` in `cli/tests/cluster/mounted.rs`.
