# KE19: a former member's large save was refused in either of two wordings

**State:** fixed

## How it showed

In a run of CI on a starved machine, `sharing_hands_over_the_key_in_every_ring_and_unsharing_changes_it` failed. After `unshare`, a save to the private project exited with 6, as it must. But it said "you lack the right" where it usually says "you may not read".
Both are true, and no promise is broken.

## Cause

An upload that has run for 2 s checks its user's right. That check raced with the upload's first read of the keyring, and won if that read was slow.

## Fix

The keyring is read before the check begins (`stage_sized` in `client/src/handle/content/upload.rs`). The test that failed is unchanged.

## Cost

None. The upload read the keyring first anyway.

## Tests

`a_large_save_is_refused_for_the_same_reason_however_slowly_the_keyring_comes` in `client/tests/core/private_projects.rs`. Planted: `keyring-races-with-the-check-of-the-right`.
