# OP38: a revoked user came back as an owner, with her recovery key

**State:** fixed, by [OP38a](OP38a.md), which replaced the check below

## How it showed

A model found it, testing the operator's tools. A founder handed her private project over, and was revoked. From a new profile that nobody had enrolled, `project recover` made her an owner again.

## Cause

A recovery key is an owner of its own. Only `unshare` follows who made it.

## Fix

`project recover` refuses the key of a revoked maker, unless the profile is enrolled. The steps for someone who leaves now include `unshare`.

That check is the client's. The rings still give the recovery key itself an owner's right until that `unshare`, so she can use its secret as a profile's key. A ring cannot simply end that right at the revocation: after a lost key, the same recovery key must still work. It would have to know which keys are recovery keys, and let them do nothing but add a user whom the catalog proves to be enrolled. That has not been built.

Two cheaper ways were weighed later. Writers could refuse a key that such a recovery key holds, but as an owner she could add a plain key and remove that one. A revocation could take the user's recovery keys along, but no ring knows those that 00a1d654 made, and `project recover` would fail after the revocation of a lost key.

## Cost

Two reads of the catalog in `project recover`.

## Tests

`a_revoked_users_recovery_key_is_taken_only_from_an_enrolled_user` in `cli/tests/cluster/private_projects.rs`.
