# E6: `project recover` moved a profile onto a removed owner's keyring

**State:** fixed

## How it showed

Servers went back to before an owner's removal, and she forked the keyring. A member who had seen the removal ran `keel project recover`, and the removed owner read the member's next save.

## Cause

The recovery key began with no memory, so it extended the fork. The command then accepted a fingerprint that no person had checked.

## Fix

`User::recover_project` starts the recovery key from the profile's keyring, and signs only on a log that extends it.

`accept` still takes a fork whose fingerprint a person gives it. Refusing those would strand a member after a ring's recovery, or on an attacker's branch. A profile that never saw the removal can still be shown the fork.

## Cost

If the ring's keyring has truly forked from what a profile has seen, `recover` must be run from another profile.

## Tests

`private_projects::a_recovery_cannot_move_a_profile_to_a_former_owners_branch` in `client/tests/core`. Planted: `recovery-key-remembers-nothing`.
