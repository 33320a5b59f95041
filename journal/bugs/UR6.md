# UR6: an erased private project came back with its members

**State:** fixed

## How it showed

A model found it. Una had erased the project, and ran `accept-loss` after a restore. Its other owner confirmed it, and Bob read it again.

## Cause

`shut_project` left a private project's members to whoever confirms them.

## Fix

It removes them, with a new key, while the project is not confirmed.

## Cost

A keyring's entry takes no date. So if she keeps the project, a later recovery has her remove its members again, and she is told.

## Tests

`an_erased_private_project_comes_back_with_only_its_owners`, in `cli/tests/cluster/lost_layout.rs`.
