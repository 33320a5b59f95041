# CL43: after a dropped save, a mount and S3's uploads in parts saved nothing

**State:** open for making a file in a mount; fixed for S3, `sync` and `keel unmount`

**Found by:** a model, testing clients after a recovery.

## How it showed

A recovery dropped a save that the user had seen. Until `keel accept-loss`, `UploadPart` got 503, and making a file in her running mount failed with `EIO`. Yet `sync` and `keel unmount` exited with 0.

## Cause

Both read before they save, and her reads in that ring fail until she accepts the loss. The mount's `fsync` looked only at pending changes.

## Fix

S3 reads an upload's parts with `past_losses`, since those reads only serve a save.

An `fsync` that rests on earlier saves now needs a round of the last second, and fails if that tells of a loss. That is a folder's, or that of a file with no pending change. A mount that ends asks too, and leaves a notice, so `keel unmount` exits with 4.

A mount still opens no file by its name until the loss is accepted. Linux looks a name up before it creates it, and the lookup does not say whether it serves a read or a save. To answer "no such file" would hide the loss of a new file from `stat`.

## Cost

Until the loss is accepted, each of those reads is made twice, the second time fresh. In an idle mount, such an `fsync` and unmounting each take a round trip more, and 3 s more in an outage.

## Tests

`an_upload_in_parts_goes_on_before_a_loss_is_accepted_and_hides_nothing` in `cli/tests/cluster/histories.rs`, and `syncing_and_unmounting_fail_while_a_dropped_save_is_not_accepted` in `mounted.rs` beside it, with planted bugs. `audit/bugs/CL43.py` shows what is left.
