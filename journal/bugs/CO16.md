# CO16: whoever had seen a dropped save could not save in a private project

**State:** fixed

## How it showed

A model found it, testing the core under load. After a recovery, `cp` exited with 7 until `accept-loss`. In a plain project it saved.

## Cause

A private save reads the keyring, and the lost floor failed that read.

## Fix

Those reads are made again with a copy of her floors, which gives up the lost ones. Her own stay, so her reads still report the loss. A keyring that lacks an entry which she has seen is still refused.

The test showed that `cp`'s new look for a folder at its destination failed in the same way, in any project. The look for the replaced file's permissions passed over the error, and so dropped them. The script then showed that the confirmation of a project's name failed whenever the ring answered before the catalog. All three now read past the loss too.

## Cost

Until she accepts the loss, each renewal of a key's lease takes two fresh reads.

## Tests

`a_private_save_goes_on_after_a_loss_and_hides_nothing` in `cli/tests/cluster/lost_names.rs`.
