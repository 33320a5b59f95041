# LM5: in a mount's new folder, two sites could both hold an exclusive file

A model found it by reading the manual's limits.

## How it showed

Two sites run `mkdir -p locks` and then create `locks/job` with `O_EXCL`, within a second or so of each other. Both succeed.

## Cause

A mount decided every name in a new folder itself, on the guess that no other site was making that folder too.

## Fix

The first exclusive create in a new folder takes that folder's lease, and from ruleset 4 an exclusive create in Keel has the guard `Unleased`. [Claiming a new folder](../claiming-a-new-folder.md) has the design, its cost and what is left.

## Tests

`mount/src/tests/claims.rs`, `a_folders_lease_keeps_out_anothers_exclusive_create_from_ruleset_4` in `execution`, and `an_exclusive_create_in_a_new_folder_keeps_out_a_site_that_has_saved_that_folder` in the cluster's tests.
