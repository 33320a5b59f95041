# NF1: a confirmation gave the new key to a revoked member

**State:** fixed

## How it showed

A model found it. An owner had seen a change in the catalog that a restore lost. After `admin revoke` she confirmed a private project, without `accept-loss`.

## Cause

Her lookups of names failed on the loss, and a failed lookup counted as "not revoked".

## Fix

The list goes by the project's own rings, as rule W26 does, and by the catalog as well if that answers.

## Cost

None. The rings' answers already said so.

## Tests

`w24_a_confirmation_gives_no_key_to_a_member_whom_only_the_rings_know_to_be_revoked`, in `client/tests/core/private_projects.rs`.
