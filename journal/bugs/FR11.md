# FR11: `rotate` appointed a revoked key

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

A revoked key that a later `rotate` listed could give orders.

## Cause

`rotate` never looked at revocations.

## Fix

It refuses such a list, and changes nothing. A run that finishes an open nomination checks again. The catalog itself does not check.

## Tests

`a_revoked_key_is_not_appointed`, in `cli/tests/cluster/orders.rs`.
