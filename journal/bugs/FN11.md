# FN11: `unshare --added-keys remove` was ignored in a plain project

**State:** fixed

## How it showed

A model found it, testing WN5's fix. The command succeeded, and the key that the removed owner had brought in let her in again.

## Cause

Only a private project records who added a key, and the option was dropped for any other.

## Fix

The library refuses it there, and changes nothing.

The same model saw that `share` could not demote an owner whose recovery key had brought in a key, since it has no such option. Only a removal now asks about added keys.

## Cost

None.

## Tests

`no_command_says_that_it_took_a_right_from_someone_who_never_had_it` in `cli/tests/cluster/groups.rs`, and `an_owner_is_demoted_though_her_recovery_key_has_brought_someone_in` in `client/tests/core/private_projects.rs`.
