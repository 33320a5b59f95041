# FS6: `ok-to-stop` missed one cut link

**State:** fixed

## How it showed

A model found it, trying to break the fix of [JA2](JA2.md).

## Cause

That fix looked only for a member that was cut off from all the others.

## Fix

[JA2](JA2.md) has it.

## Cost

See there.

## Tests

See there.
