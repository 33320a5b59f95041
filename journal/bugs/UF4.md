# UF4: a move that could not fit ended its folder's shares and links

**State:** fixed

## How it showed

A model found it, trying the fixes of [PR1](PR1.md) and [PR2](PR2.md) together. Nothing moved, but the guest was denied and the link was gone.

## Cause

A move of one request was not checked first, since it moves all or nothing. But the rights end before that request.

## Fix

A move that ends a right checks the quota first, and leases its folder or looks for its file's lock.

## Cost

One read and two saves, for such a move. A save that comes after the check can still fail it.

## Tests

`no_link_ends_for_a_move_that_cannot_fit`, in `cli/tests/cluster/plans.rs`.
