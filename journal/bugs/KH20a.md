# KH20a: an owner can put off her removal from a split project's later rings

**State:** narrowed

## How it showed

In a test of the rules, an owner made 200 changes at once, and was then removed. The second ring needed a round of vouching for each of them first, and she was an owner there until then.

## Cause

It came with the fix of [KH20](KH20.md). The first ring takes changes as fast as they come, and a later ring applies one for each read and request of its members. A new owner and a cap wait in the same log.
Nobody is misled: the command fails, and `keel status` reports the ring. A revocation does not wait in this log.

## Fix

Rule W9. The first ring lets each owner make 32 changes at once, and then one every 2 s. The limit is the owner's own, so she cannot use up another's, and orders have none. A client that is refused waits and tries again.
An owner with many keys has as many limits, which is [KH20d](KH20d.md).

## Cost

A script that changes a split project hundreds of times takes 2 s for each. A project that has not split has no limit.

## Tests

`an_owner_cannot_put_off_her_removal_from_the_later_rings` and `an_owner_who_changes_a_split_project_too_often_only_has_to_wait` in `execution/tests/execution/propagation.rs`. The planted bug is `w9-owner-floods-the-log`.
