# KH20d: an owner with many keys can put off their removal from a split project's later rings

**State:** open

## How it showed

In a test of the rules, ten owners made 200 changes at once, and were then removed. The second ring had to apply each of those first.

## Cause

The limit that mended [KH20a](KH20a.md) is for each key, and an owner can make any number of keys owners.

## Fix

None. One limit for the whole project could be used up by her, so removals of owners would have to be exempt, and she could then fill the log with removals of her own keys.
Such an owner can also remove all the other owners, so the cure is the administrators' `revoke`, which does not wait in this log.

Giving a new owner no burst would pass the test and mend nothing, since she need only make her keys a minute sooner. Charging a key's changes to whoever made it an owner would let her use up the pace of the owner who invited her. Neither was built.

## Cost

None.

## Tests

`an_owner_with_many_keys_cannot_put_off_their_removal_from_the_later_rings` in `execution/tests/execution/propagation.rs`, which is expected to fail.
