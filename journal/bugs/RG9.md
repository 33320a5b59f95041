# RG9: `unshare` by an ended key left the person in a private project

**State:** fixed

## How it showed

A model found it. The command exited with 0, and Ada's other device read on.

## Cause

It learnt whose a key is only from the project's present members.

## Fix

A key that is no member is resolved by `User::person_of`. If the catalog cannot tell, the command fails.

## Cost

To unshare a key that is no member needs the catalog.

## Tests

`any_key_of_hers_removes_a_person_from_a_private_project`, in `cli/tests/cluster/people.rs`.
