# N1: a `share` whose outcome was unknown undid a later `unshare`

**State:** open

## How it showed

In the check of the promises, `share` ended with exit code 5 and was run again, as its message says. Then `unshare` succeeded. The removed user could still save, for good, which breaks P45.

## Cause

A member still held the first request, and it applied after the `unshare`. A change of rights has no condition, so the ring takes it at any time before it expires, which is up to two minutes later.

## Fix

None yet, and none was built. Refusing a grant that expires before the last removal did would be simple, but expiries follow each command's timeout and clock, so it would also refuse honest grants.
A grant should rather name the state of the rights that it was planned on, as an order does. `project set` and the changes to groups are likely to have the same fault.

## Cost

None so far.

## Tests

`a_share_that_was_held_back_does_not_undo_a_later_unshare` in `execution/tests/execution/files.rs` is expected to fail.
