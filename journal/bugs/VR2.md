# VR2: `accept-loss` forked the keyring of an erased private project

**State:** fixed

## How it showed

A model found it in the fix of [UR6](UR6.md). Una ran `accept-loss` before the other owner, who could then read no new file.

## Cause

It removed members, and so wrote a keyring entry before the other owners had put back theirs.

## Fix

That fix is undone, so [UR6](UR6.md) is open again.

## Cost

UR6.

## Tests

`an_erased_private_project_comes_back_with_only_its_owners`, in `cli/tests/cluster/lost_layout.rs`, is expected to fail, and so shows that `accept-loss` removes nobody.
