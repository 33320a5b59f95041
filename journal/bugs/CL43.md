# CL43: after a dropped save, a mount and S3's uploads in parts saved nothing

**State:** open for the mount; fixed for S3

**Found by:** a model, testing clients after a recovery.

## How it showed

A recovery dropped a save that the user had seen. Until `keel accept-loss`, `UploadPart` got 503, and making a file in her running mount failed with `EIO`. Yet `sync` and `keel unmount` exited with 0.

## Cause

Both read before they save, and her reads in that ring fail until she accepts the loss. The mount's `fsync` looks only at pending changes.

## Fix

S3 reads an upload's parts with `past_losses`, since those reads only serve a save.

The mount's half has not been tried. It cannot simply do the same: the kernel's lookup does not say whether it serves a read or a save, and a read must not hide the loss.

## Cost

Until the loss is accepted, each of those reads is made twice, the second time fresh.

## Tests

`an_upload_in_parts_goes_on_before_a_loss_is_accepted_and_hides_nothing` in `cli/tests/cluster/histories.rs`, with a planted bug.
