# VR4: each later recovery emptied a private project that was once erased and kept

**State:** fixed

## How it showed

A model found it in the fix of [UR6](UR6.md). After a second restore, Una's `accept-loss` removed Bob, whose right was given after the erasure.

## Cause

A keyring's entry takes no date, and the note of the erasure is never retired.

## Fix

That fix is undone, so [UR6](UR6.md) is open again.

## Cost

UR6. Each later recovery still names the project as brought back.

## Tests

`an_erased_private_project_comes_back_with_only_its_owners`, in `cli/tests/cluster/lost_layout.rs`, is expected to fail, and so shows that `accept-loss` removes nobody.
