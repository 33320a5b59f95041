# FK1: a new owner's lost `unshare` was not put back

**State:** fixed

## How it showed

A model found it, testing CL12a's fix. A recovery dropped a promotion, and the new owner's `unshare`. The first owner repeated the promotion. Everyone's `accept-loss` then succeeded, and the removed member read new files.

## Cause

Repeating a `share` put its lost entry back, and then added another, in the place of the lost removal. `accept-loss` passed over such a fork in silence.

## Fix

A repeated `share` gives its right with the restored entry, and adds none. If the log has forked all the same, `accept-loss` removes the same members on the other branch, with the keys that they have brought in. If its user has no owner's right, it names those members, and goes on to her other projects.

Her profile does not move to the other branch, since a removed owner may have made that. So after a fork she still cannot save.

## Cost

None outside a recovery.

## Tests

`a_removal_is_put_back_though_its_authors_promotion_was_lost_too` in `client/tests/core/private_projects.rs`.
