# NR7a: some of an owner's reads change no key after a revocation

**State:** open

## How it showed

A model found it with [NR7](NR7.md). It holds for the first read in a new profile, for a profile that has not accepted the project, and for `--max-stale` and `--newest`.

## Cause

A review goes with the fresh lookup of a name that the profile knows, and signs only on a keyring that it trusts.

## Fix

None. A first lookup could be followed by a review, for one more round trip. A profile that has not accepted the keyring must not sign, and could only warn.

## Cost

Other writers go on under a key that the revoked user has.

## Tests

`an_owner_whose_profile_is_new_changes_the_key_with_her_first_read`, in `client/tests/core/private_projects.rs`, is expected to fail. It shows only the first case.
