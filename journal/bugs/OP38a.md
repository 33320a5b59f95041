# OP38a: a revoked user's recovery key kept an owner's right

**State:** fixed

## How it showed

It was what [OP38](OP38.md) left. A founder made a recovery key, handed her project over, and was revoked. She copied the secret from the key's file into a new profile, and read what was saved afterwards.

## Cause

To a ring, a recovery key was an owner like any other. OP38's check was only in the client.

## Fix

Rules W25 and W26, which [Rights that end](../rights-that-end.md) explains. The key can only make an enrolled user an owner, and an owner's next command removes it along with its revoked maker.

A key that an earlier release made keeps an owner's right until an owner's first command in that project, since only the keyring tells it from an owner.

## Cost

`project recover` needs an enrolled user, and takes two updates where it took one.

## Tests

`a_revoked_users_recovery_key_is_taken_only_from_an_enrolled_user` in `cli/tests/cluster/private_projects.rs` uses the secret as a profile's key. `execution/tests/execution/recovery_keys.rs` has the ring's rule, and `client/tests/core/private_projects.rs` an earlier release's key. The planted bugs are named `w25-` and `w26-`.
