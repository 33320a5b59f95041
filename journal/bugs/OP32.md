# OP32: `admin revoke` locked a private project for good, though no key was lost

**State:** fixed

## How it showed

A model found it, testing the operator's tools. The only member of a private project had her copied key revoked, as the manual says. The old key could decrypt and had no right. After `set-owner`, the new one had a right and could not decrypt.

## Cause

Every change of a keyring was signed and submitted by one key, so a revoked key could make none.

## Fix

`project recover` also takes a user's key. That key signs the entry, and the new owner submits it. A thief of the old key gains nothing, since only the administrators can give her the right to submit.

Having `revoke` refuse was rejected: the administrators cannot read keyrings, and a stolen key must be shut out at once.

## Cost

None. A revoked key that was a member and no owner still opens nothing.

## Tests

`a_revoked_key_opens_a_private_project_for_whoever_is_made_its_owner_and_for_nobody_else` in `cli/tests/cluster/private_projects.rs`.
