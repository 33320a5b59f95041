# KE6: `project recover` moved a profile onto a removed owner's keyring

**State:** fixed

## How it showed

Servers went back to before an owner's removal, and she forked the keyring. A member who had seen the removal ran `keel project recover`, and the removed owner read the member's next save.

## Cause

The recovery key began with no memory, so it extended the fork. The command then accepted a fingerprint that no person had checked.

## Fix

`User::recover_project` starts the recovery key from the profile's keyring, and signs only on a log that extends it.

Once a profile has accepted a project, `accept` refuses a branch that lacks a change of key which the profile has seen. A profile that never saw the removal can still be shown the fork, as the threat model says.

## Cost

If the ring's keyring has truly forked from what a profile has seen, `recover` must be run from another profile. If the fork dropped a change of key, that goes for `accept` too, even when the profile is the one on the false branch.

## Tests

`private_projects::a_recovery_cannot_move_a_profile_to_a_former_owners_branch` in `client/tests/core`. Planted: `recovery-key-remembers-nothing`.

## Attacked

The first fix left `accept` alone. So a recovery from a new profile gave a fingerprint on the fork in good faith, and a member who had seen the removal accepted it. The test now takes that step too. Planted: `fingerprint-drops-a-key`.
