# NR7a: some of an owner's reads changed no key after a revocation

**State:** fixed

## How it showed

A model found it with [NR7](NR7.md). It held for the first read in a new profile, for a profile that had not accepted the project, and for `--max-stale` and `--newest`.

## Cause

A review went only with the fresh lookup of a known name, and signed only on an accepted keyring.

## Fix

Every lookup of a private project's name reviews it, at most once in 5 s. The removal needs no acceptance: its entry adds no holder, and she encrypts nothing under its key.
Servers that hide the keyring's last entries can make her sign a fork. They can do that to an owner who has accepted an earlier entry too, and whoever has seen the true branch refuses the fork.

## Cost

A first lookup makes one more read at the user's own site. At a site that is cut off, a lookup waits up to 1 s for it.

## Tests

`w26_an_owner_whose_profile_is_new_changes_the_key_with_her_first_read`, in `client/tests/core/private_projects.rs`.
