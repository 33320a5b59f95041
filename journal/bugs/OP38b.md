# OP38b: an earlier release's recovery key is an owner until an owner's first command

**State:** open

## How it showed

The author of rule W25 noted it as a limit.

## Cause

Only the keyring tells such a key from an owner, and a ring does not read the keyring.

## Fix

None. [The journal](../rights-that-end.md#keys-of-earlier-releases) says why the upgrade does not lower it.

## Cost

Until then, and while the project is unconfirmed, [OP38a](OP38a.md) and [NR1](NR1.md) hold for that key.

## Tests

`a_recovery_key_of_an_earlier_release_is_no_owner_before_an_owners_first_command`, in `client/tests/core/private_projects.rs`, is expected to fail.
