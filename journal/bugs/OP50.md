# OP50: a revoked key took office through an open nomination

**State:** fixed

## How it showed

A model found it, reading the code, and another showed it with a script. `revoke` succeeded while a `rotate` to that key waited for a signature, and the `rotate` then ended.

## Cause

`revoke` looked only at the administrators in office.

## Fix

It treats a nominee as it does an administrator: it refuses, and says to run `rotate` without the key first.

## Cost

A nominee's revocation takes a `rotate` first.

## Tests

`a_nominee_is_not_revoked_while_she_could_still_take_office` in `cli/tests/cluster/orders.rs`. Planted: `a-nominee-is-revoked`.
