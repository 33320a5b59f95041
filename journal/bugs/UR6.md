# UR6: an erased private project came back with its members

**State:** open

## How it showed

A model found it. Una had erased the project, and ran `accept-loss` after a restore. Its other owner confirmed it, and Bob read it again.

## Cause

`shut_project` left a private project's members to whoever confirms them.

## Fix

None. Having `accept-loss` remove them was tried, and undone: it forked the keyring ([VR2](VR2.md)), and removed later members at each recovery ([VR4](VR4.md)).
The place for it is the confirmation, when all owners have put back their entries.

## Tests

`an_erased_private_project_comes_back_with_only_its_owners`, in `cli/tests/cluster/lost_layout.rs`, which is expected to fail.
