# FR13: a dropped private project's saves opened only in the profile that made them

**State:** fixed. A model found it, testing the fix of [OP23](OP23.md).

## How it showed

A recovery dropped the creation of a private project, with its saves. In a profile made from the author's key backup, `keel project decrypt` exited with 6.
In her first profile, creating the project again exited with 7, and said to repeat a `share`.

## Cause

The servers set aside the versions and not the keyring, and `decrypt` asked the ring for a keyring that it no longer had.
`project create` was the one change of a keyring that did not first put lost entries back.

## Fix

Each folder has the keyring of every private project with a version in it. `decrypt` checks those entries as it checks a ring's, from the project's id on, and the profile does not remember them.
If they do not open the version for this user, who may have joined later, the project's present keys are used. `project create` puts back the entries that the profile knows.

## What else was considered

The keyring could go in each `.private` file, but one entry may have 48 KiB.

## Tests

`a_dropped_private_project_opens_with_its_authors_key_alone_and_can_be_created_again` in `cli/tests/cluster/set_aside.rs`. Planted bug: `f6-a-private-projects-keys-are-not-set-aside`.
