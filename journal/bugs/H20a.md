# H20a: an owner can put off her removal from a split project's later rings

**State:** open

## How it showed

In a test of the rules, an owner made 200 changes at once, and was then removed. The second ring needed a round of vouching for each of them first, and she was an owner there until then.

## Cause

It came with the fix of [H20](H20.md). The first ring takes changes as fast as they come, and a later ring applies one for each read and request of its members. A new owner and a cap wait in the same log.
Nobody is misled: the command fails, and `keel status` reports the ring. A revocation does not wait in this log.

## Fix

None was tried. The first ring could limit the rate of changes, but she could then use the limit up, so removals of owners and orders would have to be exempt. H20 was worse, since the rings differed for good.

## Cost

The delay was not measured.

## Tests

`an_owner_cannot_put_off_her_removal_from_the_later_rings` in `execution/tests/execution/propagation.rs`, which is expected to fail.
