# H20b: a `share` that ended as unknown applied after a later `unshare`

**State:** open

## How it showed

In the check of the promises, `share` ended with exit code 5 and was run again, as its error advises. Then `unshare` succeeded, and the removed user went on saving. That breaks promise P45.

## Cause

By reading, a member still held the first request, and it applied last. A change of rights has no condition, so it is good until it expires, within 120 s. Settings and memberships have none either.

## Fix

None was tried, for lack of time. The ring could refuse a request that expires before its author's last change of that right, but that goes by clients' clocks, and would refuse true changes after a jump of those.
A condition on the last change of that user's right would need no clock, and a new field in the request.

## Cost

None.

## Tests

`a_share_that_was_held_up_does_not_undo_its_authors_later_removal` in `execution/tests/execution/propagation.rs`, which is expected to fail.
