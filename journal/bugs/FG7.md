# FG7: a write with a shared id, the same bytes and other labels was dropped

**State:** fixed

## How it showed

A model found it, trying to break the fix of [XC2a](XC2a.md).

## Cause

A call's token covered its bytes, and not its labels or conditions.

## Fix

For the SDK that repeats ids, it covers those too.

## Cost

None.

## Tests

`calls_with_one_id_and_other_labels_or_conditions_are_not_one_call`. Planted: `s3-token-leaves-out-labels`.
