# OP35: a revoked administrator's key still gave orders

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

`revoke` said that every ring had certified the revocation of an administrator's key. That key then enrolled a user, and gave her another's project.

## Cause

Orders are checked against the list of administrators alone, since they must prove themselves without the catalog. `revoke` never looked at that list.

## Fix

It refuses such a key, and says to `rotate` first.

## Cost

The key keeps its rights in projects until the change of administrators is done, which takes the same signers.

## What is left

`keel status` does not report an administrator who was revoked before this fix.

## Tests

`an_administrator_is_revoked_only_once_she_is_out_of_office` in `cli/tests/cluster/orders.rs`. Planted bug: `an-administrator-is-called-revoked`.
